{{- $reader := .Values.reader }}
{{- $fleet := dict "root" . "component" "reader" }}
{{- $peers := printf "%s-peers" .Release.Name }}
{{- $minMemory := empty .Values.tlsSecret | ternary 336 400 }}
{{- if lt (include "roost.mebibytes" $reader.memoryLimit | atoi) $minMemory }}
{{- fail (printf "reader.memoryLimit must be at least %dMi, got %s" $minMemory $reader.memoryLimit) }}
{{- end }}
{{- include "roost.resources" $fleet }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $peers }}
  labels: {{- include "roost.labels" $fleet | nindent 4 }}
spec:
  clusterIP: None
  # Peers connect to a reader while it joins and drains.
  publishNotReadyAddresses: true
  selector: {{- include "roost.labels" $fleet | nindent 4 }}
  ports:
    - {name: roost, port: {{ $reader.port }}, targetPort: roost}

{{- range $zone := $reader.zones | default (list "") | toStrings }}
{{- $name := list $.Release.Name "reader" (lower $zone | replace "_" "-") | compact | join "-" }}
{{- $memory := add (include "roost.mebibytes" $reader.memoryLimit) (include "roost.mebibytes" $reader.socketBufferMemory) }}
{{- $pod := dict "root" $ "component" "reader" "zone" $zone "memory" (printf "%dMi" $memory) }}
{{- $args := list "--id=$(POD_NAME)" "--token-file=/etc/roost/read/tokens" (printf "--memory-limit=%s" $reader.memoryLimit) }}
{{- if $zone }}
{{- $args = append $args (printf "--zone=%s" $zone) }}
{{- end }}
{{- if $.Values.tlsSecret }}
{{- $args = append $args "--tls-ca=/etc/roost/tls/ca.crt" }}
{{- $args = append $args (printf "--advertise=$(POD_NAME).%s.%s.svc:%v" $peers $.Release.Namespace $reader.port) }}
{{- end }}
{{- $volumeSize := "" }}
{{- with $reader.disk.limit }}
{{- /* The file system needs space of its own. */}}
{{- $volumeSize = printf "%dMi" (div (mul (include "roost.mebibytes" .) 11) 10) }}
{{- $args = concat $args (list "--disk-cache=/var/cache/roost" (printf "--disk-limit=%s" .)) }}
{{- $_ := set $pod "volumeMounts" (list (dict "name" "cache" "mountPath" "/var/cache/roost")) }}
{{- if not $reader.disk.storageClassName }}
{{- $_ := set $pod "volumes" (list (dict "name" "cache" "emptyDir" (dict "sizeLimit" $volumeSize))) }}
{{- $_ := set $pod "ephemeralStorage" $volumeSize }}
{{- end }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "roost.labels" $pod | nindent 4 }}
spec:
  serviceName: {{ $peers }}
  replicas: {{ $reader.replicas }}
  podManagementPolicy: Parallel
  # Cluster DNS caches a restarted reader's old address for up to this long.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "roost.labels" $pod | nindent 6 }}
  template: {{- include "roost.pod" (set $pod "args" $args) | nindent 4 }}
  {{- if and $volumeSize $reader.disk.storageClassName }}
  {{- /* The template is immutable. A reader shrinks its cache to fit a smaller volume. */}}
  {{- range dig "spec" "volumeClaimTemplates" list (lookup "apps/v1" "StatefulSet" $.Release.Namespace $name) }}
  {{- $volumeSize = .spec.resources.requests.storage }}
  {{- end }}
  volumeClaimTemplates:
    - metadata: {name: cache}
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: {{ quote $reader.disk.storageClassName }}
        resources:
          requests: {storage: {{ $volumeSize }}}
  {{- end }}
{{- end }}
