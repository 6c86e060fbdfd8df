{{- /* No brain runs beside these jobs, so the option cannot stay set and bootstrap a replaced disk. */}}
{{- if .Values.ledger.bootstrap }}
{{- if .Release.IsUpgrade }}
{{- fail "ledger.bootstrap=true is only for `helm install` of a new cluster; pass --set ledger.bootstrap=false" }}
{{- end }}
{{- range (include "fleetbrain.ledger" . | fromJson).brains }}
{{- $id := int .id }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-bootstrap-{{ $id }}
  labels:
    {{- include "fleetbrain.labels" (list $ "bootstrap") | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    {{- $args := list "bootstrap" (printf "--id=%d" $id) (printf "--data-directory=/var/lib/fleetbrain/%d" $id) }}
    {{- $claimName := printf "data-%s-ledger-%d" $.Release.Name $id }}
    {{- include "fleetbrain.pod" (dict "root" $ "component" "bootstrap" "settings" $.Values.ledger "args" $args "hasData" true "claimName" $claimName) | nindent 4 }}
{{- end }}
{{- end }}
