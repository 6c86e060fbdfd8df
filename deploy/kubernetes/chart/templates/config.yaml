apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name | quote }}
  labels:
    {{- include "fleetbrain.labels" (list . "config") | nindent 4 }}
data:
  fleetbrain.toml: {{ .Values.config | trimPrefix "\ufeff" | toJson }}
