{{- /* An upgrade that has lost its values, or a mistyped zone, must not delete the ledger's pods. */}}
{{- $zones := list }}
{{- range (include "fleetbrain.config" . | fromJson).brains }}
{{- $zones = append $zones (.zone | default "") | uniq }}
{{- end }}
{{- if and (not .Values.zone) (not (has "" $zones)) }}
{{- fail (printf "zone is empty, and the listed brains are in %s; set it, or pass --reuse-values" (join ", " $zones)) }}
{{- end }}
{{- if not (include "fleetbrain.ledger" . | fromJson).brains }}
{{- if or .Values.ledger.bootstrap (not .Values.brains.enabled) }}
{{- fail (printf "the release would run nothing: zone=%q has no listed brain, or ledger.enabled is false" .Values.zone) }}
{{- end }}
{{- if and .Values.ledger.enabled (lookup "apps/v1" "StatefulSet" .Release.Namespace (printf "%s-ledger" .Release.Name)) }}
{{- fail (printf "zone=%q has no listed brain, and the release runs some; to remove them, set ledger.enabled=false" .Values.zone) }}
{{- end }}
{{- end }}
