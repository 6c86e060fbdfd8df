# An example Prometheus configuration that discovers the chart's pods. See docs/guides/kubernetes.md.
global:
  scrape_interval: 5s  # It adds to the time until a further brain starts.
  evaluation_interval: 5s

rule_files:
  - alerts.yml  # From deploy/prometheus.
  - scaling_rules.yml

scrape_configs:
  - job_name: fleetbrain  # The alert rules select this name.
    scheme: https
    authorization:
      credentials_file: fleetbrain.token  # fleetbrain token create prometheus --role metrics
    tls_config:
      ca_file: fleetbrain.crt  # A copy of secrets/tls.crt.
      server_name: fleetbrain.internal
    kubernetes_sd_configs:
      - role: pod
        selectors: [{role: pod, label: app.kubernetes.io/name=fleetbrain}]
    # Only the sites' leaders export the desired brains. List those outside this Kubernetes cluster.
    # static_configs:
    #   - targets: ["n1.example:7402", "n2.example:7402", "n3.example:7402"]
    relabel_configs:
      - source_labels: [__meta_kubernetes_pod_container_port_name]
        regex: api|
        action: keep
