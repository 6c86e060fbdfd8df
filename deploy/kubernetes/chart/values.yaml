# One release runs the brains of one zone. See docs/guides/kubernetes.md.

# Required. The cluster's file: --set-file config=fleetbrain.toml
config: ""
# Its [[brains]] with this zone run in a StatefulSet, and joining brains announce it.
zone: ""
# An existing Secret with cluster.key, tokens.toml, tls.crt and tls.key.
secretName: fleetbrain

image:
  repository: fleetbrain
  tag: ""  # The default is the chart's appVersion.
  pullPolicy: IfNotPresent
  pullSecrets: []

# The brains that the file lists. They hold the ledgers.
ledger:
  enabled: true
  # Runs `fleetbrain bootstrap` in place of the brains. Only for the first install of a new cluster.
  bootstrap: false
  # The kubernetes.io/hostname of each brain, in the order of the ids. The default is the host of
  # its peer_address.
  nodes: []
  dataPath: /var/lib/fleetbrain  # An existing directory on each node's local disk.
  storage: 100Gi
  resources: {}
  tolerations: []
  env: []
  volumes: []
  volumeMounts: []

# The brains that join. Each takes its ports on a node of its own.
brains:
  enabled: true
  replicas: 1  # Without autoscaling.
  pool: default
  workers: 1
  ports: {robot: 7400, peer: 7401, api: 7402}
  host: $(HOST_IP)  # The node's address. For IPv6, "[$(HOST_IP)]".
  maxUnavailable: 10%  # During a drain of nodes.
  resources: {}  # For example, limits: {nvidia.com/gpu: 8}
  nodeSelector: {}
  tolerations: []
  env: []
  volumes: []
  volumeMounts: []
  autoscaling:
    enabled: false
    minReplicas: 1  # A leader knows a zone once a brain of it has reported.
    maxReplicas: 30
