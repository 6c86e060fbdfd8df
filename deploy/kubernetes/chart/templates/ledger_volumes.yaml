{{- /* A listed brain has a fixed address. Its local volume keeps it on the node with that address. */}}
{{- range (include "fleetbrain.ledger" . | fromJson).brains }}
{{- $claimName := printf "data-%s-ledger-%d" $.Release.Name (int .id) }}
{{- $volumeName := printf "%s-%s" $.Release.Namespace $claimName }}
---
apiVersion: v1
kind: PersistentVolume
metadata:
  name: {{ $volumeName }}
  labels:
    {{- include "fleetbrain.labels" (list $ "ledger") | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  capacity: {storage: {{ $.Values.ledger.storage }}}
  accessModes: [ReadWriteOnce]
  persistentVolumeReclaimPolicy: Retain
  claimRef: {namespace: {{ $.Release.Namespace | quote }}, name: {{ $claimName }}}
  local: {path: {{ $.Values.ledger.dataPath | quote }}}
  nodeAffinity:
    required:
      nodeSelectorTerms:
        - matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [{{ quote .node }}]}]
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $claimName }}
  labels:
    {{- include "fleetbrain.labels" (list $ "ledger") | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  storageClassName: ""
  volumeName: {{ $volumeName }}
  resources: {requests: {storage: {{ $.Values.ledger.storage }}}}
{{- end }}
