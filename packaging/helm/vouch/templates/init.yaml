{{- /* This is no hook: with --wait, and in Argo CD, a hook would wait for servers that are waiting for it, and Argo CD would run it at every sync. */}}
{{- $wanted := .Values.servers.init }}
{{- if not (kindIs "bool" $wanted) }}
{{- /* The volume of an added server may be all that is left of a cluster, whose founders must then wait for that server. */}}
{{- $remains := lookup "v1" "PersistentVolumeClaim" .Release.Namespace (print "data-" .Release.Name "-added-0") }}
{{- /* An upgrade may mend an install that never got so far, as with a wrong image. */}}
{{- $last := lookup "batch/v1" "Job" .Release.Namespace (print .Release.Name "-init-" (sub .Release.Revision 1)) }}
{{- $unfinished := and $last (not (dig "status" "succeeded" 0 $last)) }}
{{- $restores := regexMatch `"--restore[="]` (toJson .Values.servers.flags) }}
{{- $wanted = and (not $restores) (ternary (not $remains) $unfinished .Release.IsInstall) }}
{{- end }}
{{- if $wanted }}
{{- $labels := include "vouch.labels" (list . "init") }}
apiVersion: batch/v1
kind: Job # It has no time to live, or a tool that keeps it in place would order a cluster again and again.
metadata: {name: {{ .Release.Name }}-init-{{ .Release.Revision }}, labels: {{ $labels }}}
spec:
  template:
    metadata:
      labels: {{ merge (fromYaml $labels) (.Values.servers.podLabels | default dict) | toJson }}
    spec:
      {{- include "vouch.pod" (list . "server") | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- $little := dict "requests" (dict "cpu" "10m" "memory" "64Mi") "limits" (dict "memory" "128Mi") }}
          {{- $values := dict "image" .Values.image "inits" (dict "resources" $little "securityContext" .Values.servers.securityContext) }}
          {{- include "vouch.container" (list (dict "Chart" .Chart "Values" $values) "init") | nindent 10 }}
          args:
            - init
            - --wait=10m
            - --server={{ include "vouch.urls" . | splitList "," | first }}
            {{- if not .Values.open }}
            - {{ include "vouch.access" . }}
            {{- end }}
          volumeMounts: [{name: credentials, mountPath: /etc/vouch/credentials}]
      volumes: [{{ include "vouch.credentials" (list . "server") }}]
{{- end }}
