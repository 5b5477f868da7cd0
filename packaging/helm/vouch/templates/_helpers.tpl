{{/* The name under which each server's pod has a name of its own. */}}
{{- define "vouch.domain" }}{{ .Release.Name }}-server.{{ .Release.Namespace }}.svc{{ end }}

{{/* The founders, each as a prefix and its address. A prefix of "=" stands for its name and an equals sign. */}}
{{- define "vouch.founders" }}
{{- $all := list }}
{{- range until (int .root.Values.servers.founders) }}
{{- $name := printf "%s-server-%d" $.root.Release.Name . }}
{{- $prefix := ternary (print $name "=") $.prefix (eq $.prefix "=") }}
{{- $all = append $all (printf "%s%s.%s:9090" $prefix $name (include "vouch.domain" $.root)) }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{- define "vouch.urls" }}{{ include "vouch.founders" (dict "root" . "prefix" (ternary "http://" "https://" .Values.open)) }}{{ end }}

{{- define "vouch.access" }}{{ ternary "--open" "--credentials=/etc/vouch/credentials" .Values.open }}{{ end }}

{{- define "vouch.scheme" }}{{ ternary "HTTP" "HTTPS" .Values.open }}{{ end }}

{{/* These take a list of the root and a component. */}}
{{- define "vouch.labels" -}}
{app.kubernetes.io/name: vouch, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{- define "vouch.credentials" -}}
{name: credentials, {{ if (first .).Values.open }}emptyDir: {}{{ else }}secret: {secretName: {{ (first .).Release.Name }}-{{ last . }}}{{ end }}}
{{- end }}

{{- define "vouch.serviceAccount" -}}
{{- $own := index (first .).Values (print (last .) "s") -}}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ (first .).Release.Name }}-{{ last . }}
  labels: {{ include "vouch.labels" . }}
  annotations: {{ dig "serviceAccount" "annotations" dict $own | toJson }}
{{- end }}

{{/* The fields that the specs of all pods have. */}}
{{- define "vouch.pod" -}}
{{- $own := index (first .).Values (print (last .) "s") -}}
{{- $restricted := dict "runAsNonRoot" true "runAsUser" 65532 "runAsGroup" 65532 "fsGroup" 65532 "fsGroupChangePolicy" "OnRootMismatch" "seccompProfile" (dict "type" "RuntimeDefault") -}}
serviceAccountName: {{ (first .).Release.Name }}-{{ last . }}
securityContext: {{ mergeOverwrite $restricted ($own.podSecurityContext | default dict) | toJson }}
{{- with (first .).Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- range $field := list "nodeSelector" "tolerations" "priorityClassName" }}
{{- with index $own $field }}
{{ $field }}: {{ toJson . }}
{{- end }}
{{- end }}
{{- if kindIs "slice" $own.topologySpreadConstraints }}
topologySpreadConstraints: {{ toJson $own.topologySpreadConstraints }}
{{- else if ne (last .) "collector" }}
{{- /* DoNotSchedule would leave every pod pending on nodes that have no zones. */}}
topologySpreadConstraints:
  - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ include "vouch.labels" . }}}}
{{- end }}
{{- end }}

{{/* The fields that all containers have. */}}
{{- define "vouch.container" -}}
{{- $root := first . -}}
{{- $own := index $root.Values (print (last .) "s") -}}
{{- $restricted := dict "allowPrivilegeEscalation" false "readOnlyRootFilesystem" true "capabilities" (dict "drop" (list "ALL")) -}}
image: {{ include "vouch.image" $root }}
imagePullPolicy: {{ $root.Values.image.pullPolicy }}
securityContext: {{ mergeOverwrite $restricted ($own.securityContext | default dict) | toJson }}
resources: {{ toJson $own.resources }}
{{- with $own.extraEnvFrom }}
envFrom: {{ toJson . }}
{{- end }}
{{- end }}

{{/* Further items of a list, one a line. */}}
{{- define "vouch.items" }}
{{- range . }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{- define "vouch.image" -}}
{{- $tag := .Values.image.tag | default .Chart.AppVersion -}}
{{- /* YAML reads an unquoted 20270109 as a number, which would be printed with an exponent. */ -}}
{{ .Values.image.repository }}:{{ kindIs "string" $tag | ternary $tag (toJson $tag) }}
{{- end }}
