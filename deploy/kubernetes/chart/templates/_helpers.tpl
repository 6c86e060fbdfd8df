{{/* The parsed fleetbrain.toml, as JSON. */}}
{{- define "fleetbrain.config" -}}
{{- $text := required "config is empty; pass --set-file config=fleetbrain.toml" .Values.config -}}
{{- $config := $text | trimPrefix "\ufeff" | fromToml -}}
{{- if hasKey $config "Error" -}}
{{- fail (printf "config is not TOML: %s" $config.Error) -}}
{{- end -}}
{{- if not $config.brains -}}
{{- fail "config has no [[brains]] table; pass the cluster's whole file" -}}
{{- end -}}
{{- if ne (dig "server" "secrets_directory" "secrets" $config) "secrets" -}}
{{- fail "server.secrets_directory must be \"secrets\", where the chart mounts the Secret" -}}
{{- end -}}
{{- toJson $config -}}
{{- end -}}

{{/* The port of HOST:PORT. */}}
{{- define "fleetbrain.port" -}}
{{- splitList ":" . | last -}}
{{- end -}}

{{/* As JSON: "brains", with the id and node of each listed brain of the zone, and their "ports". */}}
{{- define "fleetbrain.ledger" -}}
{{- $tables := dict -}}
{{- range (include "fleetbrain.config" . | fromJson).brains -}}
{{- if and $.Values.ledger.enabled (eq (.zone | default "") $.Values.zone) -}}
{{- $_ := set $tables (printf "%07d" (int .id)) . -}}
{{- end -}}
{{- end -}}
{{- $nodes := .Values.ledger.nodes -}}
{{- if and $nodes (ne (len $nodes) (len $tables)) -}}
{{- fail (printf "ledger.nodes has %d entries, and zone=%q has %d listed brains" (len $nodes) .Values.zone (len $tables)) -}}
{{- end -}}
{{- $brains := list -}}
{{- $ports := dict -}}
{{- range $_, $table := $tables -}}
{{- $id := int $table.id -}}
{{- if and $brains (ne $id (add1 (last $brains).id | int)) -}}
{{- fail (printf "the ids of zone=%q are a StatefulSet's ordinals, and must be consecutive; found id=%d after id=%d" $.Values.zone $id (last $brains).id) -}}
{{- end -}}
{{- $brainPorts := dict -}}
{{- range list "robot" "peer" "api" -}}
{{- $_ := set $brainPorts . (get $table (printf "%s_address" .) | include "fleetbrain.port" | int) -}}
{{- end -}}
{{- if and $brains (not (deepEqual $ports $brainPorts)) -}}
{{- fail (printf "the listed brains of zone=%q need a node each and the same ports; id=%d has other ports" $.Values.zone $id) -}}
{{- end -}}
{{- $ports = $brainPorts -}}
{{- $node := regexReplaceAll ":[0-9]+$" $table.peer_address "" -}}
{{- if $nodes -}}
{{- $node = index $nodes (len $brains) -}}
{{- else if regexMatch "^[0-9.]+$|:" $node -}}
{{- fail (printf "brain id=%d has the IP address %s; name each brain's node in ledger.nodes" $id $node) -}}
{{- end -}}
{{- $brains = append $brains (dict "id" $id "node" $node) -}}
{{- end -}}
{{- toJson (dict "brains" $brains "ports" $ports) -}}
{{- end -}}

{{/* Takes the root context and a component's name. */}}
{{- define "fleetbrain.labels" -}}
app.kubernetes.io/name: fleetbrain
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end -}}

{{/*
A pod template. Takes "root", "component", "settings" (the values of `ledger` or `brains`), "args",
"ports" unless it is a job, "hasData", and for a job its "claimName".
*/}}
{{- define "fleetbrain.pod" -}}
{{- $values := .root.Values -}}
{{- $config := include "fleetbrain.config" .root | fromJson -}}
metadata:
  labels:
    {{- include "fleetbrain.labels" (list .root .component) | nindent 4 }}
  annotations:
    {{- /* Other changes need only `fleetbrain config reload`. */}}
    checksum/policy: {{ pick $config "policy" "pools" | toJson | sha256sum }}
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  {{- if .ports }}
  {{- /* Robots send UDP straight to a node, without address translation or connection tracking. */}}
  hostNetwork: true
  dnsPolicy: ClusterFirstWithHostNet
  terminationGracePeriodSeconds: {{ dig "server" "drain_timeout_s" 20 $config | ceil | add 10 }}
  {{- else }}
  restartPolicy: Never
  {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 10001
    runAsGroup: 10001
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  imagePullSecrets: {{ toJson $values.image.pullSecrets }}
  nodeSelector: {{ .settings.nodeSelector | default dict | toJson }}
  tolerations: {{ toJson .settings.tolerations }}
  containers:
    - name: brain
      image: {{ printf "%s:%s" $values.image.repository ($values.image.tag | default .root.Chart.AppVersion) | quote }}
      imagePullPolicy: {{ $values.image.pullPolicy }}
      args: {{ append .args "--config=/etc/fleetbrain/fleetbrain.toml" | toJson }}
      env:
        - name: HOST_IP
          valueFrom: {fieldRef: {fieldPath: status.hostIP}}
        {{- if and .hasData .ports }}
        - name: BRAIN_ID
          valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
        {{- end }}
        {{- range .settings.env }}
        - {{ toJson . }}
        {{- end }}
      {{- with .ports }}
      ports:
        - {name: robot, protocol: UDP, containerPort: {{ .robot }}, hostPort: {{ .robot }}}
        - {name: peer, protocol: TCP, containerPort: {{ .peer }}, hostPort: {{ .peer }}}
        - {name: api, protocol: TCP, containerPort: {{ .api }}, hostPort: {{ .api }}}
      {{- /* /healthz answers once the stores are open. It does not wait for a model or a quorum. */}}
      startupProbe:
        httpGet: {path: /healthz, port: api, scheme: HTTPS}
        periodSeconds: 1
        failureThreshold: 600
      livenessProbe:
        httpGet: {path: /healthz, port: api, scheme: HTTPS}
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: {path: /readyz, port: api, scheme: HTTPS}
        periodSeconds: 2
      resources: {{ toJson $.settings.resources }}
      {{- end }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: config, mountPath: /etc/fleetbrain, readOnly: true}
        - {name: secrets, mountPath: /etc/fleetbrain/secrets, readOnly: true}
        - {name: cache, mountPath: /var/cache/fleetbrain}
        - {name: temporary, mountPath: /tmp}
        {{- if .hasData }}
        - {name: data, mountPath: /var/lib/fleetbrain}
        {{- end }}
        {{- range .settings.volumeMounts }}
        - {{ toJson . }}
        {{- end }}
  volumes:
    - {name: config, configMap: {name: {{ .root.Release.Name | quote }}}}
    - name: secrets
      secret:
        secretName: {{ $values.secretName | quote }}
        defaultMode: 0440
        items:
          - {key: cluster.key, path: cluster.key}
          - {key: tls.crt, path: tls.crt}
          - {key: tls.key, path: tls.key}
          {{- if .hasData }}
          - {key: tokens.toml, path: tokens.toml}
          {{- end }}
    - {name: cache, emptyDir: {}}
    - {name: temporary, emptyDir: {}}
    {{- with .claimName }}
    - {name: data, persistentVolumeClaim: {claimName: {{ . }}}}
    {{- end }}
    {{- range .settings.volumes }}
    - {{ toJson . }}
    {{- end }}
{{- end -}}
