{{- if and .Values.brains.enabled (not .Values.ledger.bootstrap) }}
{{- $brains := .Values.brains }}
{{- $labels := include "fleetbrain.labels" (list . "brain") }}
{{- /* One listed brain of each rack: those of this zone first, and a few others. */}}
{{- $near := dict }}
{{- $far := dict }}
{{- range (include "fleetbrain.config" . | fromJson).brains }}
{{- $zone := .zone | default "" }}
{{- $_ := set (ternary $near $far (eq $zone $.Values.zone)) (printf "%07d/%s" (int .rack) $zone) .peer_address }}
{{- end }}
{{- $hosts := list }}
{{- range $addresses := list $near $far }}
{{- range $addresses }}
{{- if lt (len $hosts) 8 }}
{{- $hosts = append $hosts . }}
{{- end }}
{{- end }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-brain
  labels: {{- $labels | nindent 4 }}
spec:
  {{- if not $brains.autoscaling.enabled }}
  replicas: {{ $brains.replicas }}
  {{- end }}
  {{- /* A further pod needs a free node, so an update must also proceed without one. */}}
  strategy:
    rollingUpdate: {maxSurge: 25%, maxUnavailable: 1}
  minReadySeconds: 2
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    {{- $args := list "brain" (printf "--join=%s" (join "," $hosts)) (printf "--workers=%d" (int $brains.workers)) }}
    {{- with .Values.zone }}
    {{- $args = append $args (printf "--zone=%s" .) }}
    {{- end }}
    {{- if ne $brains.pool "default" }}
    {{- $args = append $args (printf "--pool=%s" $brains.pool) }}
    {{- end }}
    {{- range $name, $option := dict "robot" "robot-address" "peer" "peer-address" "api" "listen-api" }}
    {{- $args = append $args (printf "--%s=%s:%d" $option $brains.host (get $brains.ports $name | int)) }}
    {{- end }}
    {{- include "fleetbrain.pod" (dict "root" . "component" "brain" "settings" $brains "args" $args "ports" $brains.ports) | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-brain
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: {{ $brains.maxUnavailable }}
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- if $brains.autoscaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-brain
  labels: {{- $labels | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-brain}
  minReplicas: {{ $brains.autoscaling.minReplicas }}
  maxReplicas: {{ $brains.autoscaling.maxReplicas }}
  metrics:
    - type: External
      external:
        metric:
          name: fleetbrain_zone_desired_brains
          selector:
            matchLabels:
              zone: {{ required "brains.autoscaling needs a zone" .Values.zone | quote }}
              pool: {{ $brains.pool | quote }}
        target: {type: AverageValue, averageValue: "1"}
  behavior:
    scaleUp:
      stabilizationWindowSeconds: 0
      policies: [{type: Pods, value: {{ $brains.autoscaling.maxReplicas }}, periodSeconds: 5}]
    scaleDown:
      stabilizationWindowSeconds: 30
{{- end }}
{{- end }}
