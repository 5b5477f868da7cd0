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

{{- define "vouch.container" -}}
image: {{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}
