{{/* Converts a size such as 512Mi or 4Gi to a number of MiB. */}}
{{- define "roost.mebibytes" -}}
{{- $size := toString . -}}
{{- if not (regexMatch "^[0-9]+[MG]iB?$" $size) -}}
{{- fail (printf "a size must be a whole number of Mi or Gi, got %q" $size) -}}
{{- end -}}
{{- mul (regexFind "^[0-9]+" $size | atoi) (contains "G" $size | ternary 1024 1) -}}
{{- end }}

{{/* The other templates take a dict with "root" and "component", which is reader or writer. */}}
{{- define "roost.labels" -}}
app.kubernetes.io/name: roost
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .component }}
{{- with .zone }}
roost/zone: {{ quote . }}
{{- end }}
{{- end }}

{{/* A pod template. Also takes "args", "memory", "ephemeralStorage", "zone", "volumes" and "volumeMounts". */}}
{{- define "roost.pod" -}}
{{- $values := .root.Values -}}
{{- $settings := get $values .component -}}
{{- $scheme := empty $values.tlsSecret | ternary "HTTP" "HTTPS" -}}
{{- $preStopSeconds := 5 -}}
metadata:
  labels: {{- include "roost.labels" . | nindent 4 }}
  annotations: {{ toJson $settings.podAnnotations }}
spec:
  serviceAccountName: {{ .root.Release.Name }}-{{ .component }}
  automountServiceAccountToken: false
  enableServiceLinks: false
  imagePullSecrets: {{ toJson $values.imagePullSecrets }}
  terminationGracePeriodSeconds: {{ add $preStopSeconds $settings.drainSeconds }}
  {{- $zoneSelector := empty .zone | ternary (dict) (dict "topology.kubernetes.io/zone" .zone) }}
  nodeSelector: {{ merge $zoneSelector $settings.nodeSelector | toJson }}
  tolerations: {{ toJson $settings.tolerations }}
  topologySpreadConstraints:
    - maxSkew: 1
      topologyKey: kubernetes.io/hostname
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "roost.labels" . | nindent 10 }}
    {{- if and $values.reader.zones (not .zone) }}
    - maxSkew: 1
      topologyKey: topology.kubernetes.io/zone
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels: {{- include "roost.labels" . | nindent 10 }}
    {{- end }}
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: {{ .component }}
      image: {{ required "image is required" $values.image | quote }}
      args:
        - {{ .component }}
        - {{ required "store is required" $values.store | printf "--store=%s" | quote }}
        {{- with $values.endpoint }}
        - {{ printf "--endpoint=%s" . | quote }}
        {{- end }}
        - --listen=0.0.0.0:{{ $settings.port }}
        {{- if $values.tlsSecret }}
        - --tls-certificate=/etc/roost/tls/tls.crt
        - --tls-key=/etc/roost/tls/tls.key
        {{- end }}
        {{- range concat .args $settings.extraArgs }}
        - {{ quote . }}
        {{- end }}
      env:
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        {{- range $values.env }}
        - {{ toJson . }}
        {{- end }}
      envFrom: {{ toJson $values.envFrom }}
      ports:
        - {name: roost, containerPort: {{ $settings.port }}}
      startupProbe:
        httpGet: {path: /healthz, port: roost, scheme: {{ $scheme }}}
        periodSeconds: 1
        failureThreshold: 120
      livenessProbe:
        httpGet: {path: /healthz, port: roost, scheme: {{ $scheme }}}
        timeoutSeconds: 5
        failureThreshold: 6
      readinessProbe:
        httpGet: {path: "/readyz{{ if eq .component "reader" }}?fail_open=1{{ end }}", port: roost, scheme: {{ $scheme }}}
        periodSeconds: 2
        timeoutSeconds: 2
      lifecycle:
        # Services stop sending new connections during this time.
        preStop:
          exec:
            command: [sleep, {{ quote $preStopSeconds }}]
      resources:
        requests:
          cpu: {{ quote $settings.cpu }}
          memory: {{ .memory }}
          {{- with .ephemeralStorage }}
          ephemeral-storage: {{ . }}
          {{- end }}
        limits: {memory: {{ .memory }}}
      securityContext:
        readOnlyRootFilesystem: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: tmp, mountPath: /tmp}
        - {name: read-tokens, mountPath: /etc/roost/read, readOnly: true}
        {{- if $values.tlsSecret }}
        - {name: tls, mountPath: /etc/roost/tls, readOnly: true}
        {{- end }}
        {{- range .volumeMounts }}
        - {{ toJson . }}
        {{- end }}
  volumes:
    - {name: tmp, emptyDir: {}}
    - name: read-tokens
      secret:
        secretName: {{ required "reader.tokenSecret is required" $values.reader.tokenSecret | quote }}
    {{- with $values.tlsSecret }}
    - name: tls
      secret:
        secretName: {{ quote . }}
    {{- end }}
    {{- range .volumes }}
    - {{ toJson . }}
    {{- end }}
{{- end }}

{{/* A component's service account, service and disruption budget. */}}
{{- define "roost.resources" -}}
{{- $settings := get .root.Values .component -}}
{{- $name := printf "%s-%s" .root.Release.Name .component -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- include "roost.labels" . | nindent 4 }}
  annotations: {{ toJson $settings.serviceAccountAnnotations }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "roost.labels" . | nindent 4 }}
spec:
  selector: {{- include "roost.labels" . | nindent 4 }}
  ports:
    - {name: roost, port: {{ $settings.port }}, targetPort: roost}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "roost.labels" . | nindent 4 }}
spec:
  maxUnavailable: {{ $settings.maxUnavailable }}
  selector:
    matchLabels: {{- include "roost.labels" . | nindent 6 }}
{{- end }}
