# An example Prometheus configuration. List each brain's api_address under `targets`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: fleetbrain  # The alert rules select this name.
    scheme: https
    authorization:
      # fleetbrain token create prometheus --role metrics > fleetbrain.token
      # sudo install -o prometheus -m 0600 fleetbrain.token /etc/prometheus/ && rm fleetbrain.token
      credentials_file: fleetbrain.token
    tls_config:
      ca_file: fleetbrain.crt  # A copy of secrets/tls.crt.
      server_name: fleetbrain.internal
    static_configs:
      - targets: ["brain-0.example:7402"]
