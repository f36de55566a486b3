{{- $writer := .Values.writer }}
{{- if $writer.replicas }}
{{- $secret := dict "secretName" (required "writer.tokenSecret is required" $writer.tokenSecret) }}
{{- $pod := dict "root" . "component" "writer" "memory" $writer.memory
  "args" (list "--token-file=/etc/roost/publish/tokens" "--metrics-token-file=/etc/roost/read/tokens"
    (printf "--drain-timeout=%ds" (max 0 (sub $writer.drainSeconds 5))))
  "volumes" (list (dict "name" "publish-tokens" "secret" $secret))
  "volumeMounts" (list (dict "name" "publish-tokens" "mountPath" "/etc/roost/publish" "readOnly" true)) }}
{{- include "roost.resources" $pod }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-writer
  labels: {{- include "roost.labels" $pod | nindent 4 }}
spec:
  replicas: {{ $writer.replicas }}
  selector:
    matchLabels: {{- include "roost.labels" $pod | nindent 6 }}
  template: {{- include "roost.pod" $pod | nindent 4 }}
{{- end }}
