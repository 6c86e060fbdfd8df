{{- $ledger := include "fleetbrain.ledger" . | fromJson }}
{{- if and $ledger.brains (not .Values.ledger.bootstrap) }}
{{- $labels := include "fleetbrain.labels" (list . "ledger") }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-ledger
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-ledger
  replicas: {{ len $ledger.brains }}
  ordinals: {start: {{ int (first $ledger.brains).id }}}
  {{- /* A replica is ready only with a quorum. An update still replaces one pod at a time. */}}
  podManagementPolicy: Parallel
  minReadySeconds: 2
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- $args := list "brain" "--id=$(BRAIN_ID)" "--data-directory=/var/lib/fleetbrain/$(BRAIN_ID)" }}
    {{- include "fleetbrain.pod" (dict "root" . "component" "ledger" "settings" .Values.ledger "args" $args "ports" $ledger.ports "hasData" true) | nindent 4 }}
  {{- /* The claims exist already. A pod that has none stays pending. */}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: ""
        resources: {requests: {storage: 1Gi}}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-ledger
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: api, port: {{ $ledger.ports.api }}, targetPort: api}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-ledger
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- end }}
