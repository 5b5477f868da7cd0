{{- if .Values.collectors.enabled }}
{{- $labels := include "vouch.labels" (list . "collector") }}
{{- $name := print .Release.Name "-collector" }}
{{- $role := print .Release.Namespace "-" $name }}
{{- /* An upgrade that took the spool off the node would leave the samples in it behind. */}}
{{- $onNode := .Values.collectors.spoolOnNode }}
{{- if not (kindIs "bool" $onNode) }}
{{- $onNode = true }}
{{- range lookup "apps/v1" "DaemonSet" .Release.Namespace $name | dig "spec" "template" "spec" "volumes" list }}
{{- $onNode = and $onNode (or (ne .name "data") (hasKey . "hostPath")) }}
{{- end }}
{{- end }}
{{- if $onNode }}
{{- /* The node's folder is root's. */}}
{{- $asRoot := dict "runAsNonRoot" false "runAsUser" 0 }}
{{- $_ := set .Values.collectors "podSecurityContext" (mergeOverwrite $asRoot (.Values.collectors.podSecurityContext | default dict)) }}
{{- end }}
{{- $linger := ternary 0 (dig "lingerSeconds" 900 .Values.collectors | int) (not (not $onNode)) }}
{{ include "vouch.serviceAccount" (list . "collector") }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $role }}, labels: {{ $labels }}}
rules:
  - {apiGroups: [""], resources: [pods, nodes, nodes/metrics, services, endpoints, namespaces], verbs: [get, list, watch]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [get, list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $role }}, labels: {{ $labels }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace }}}]
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $name }}, labels: {{ $labels }}}
data:
  prometheus.yml: {{ toYaml .Values.collectors.config | quote }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: {{ $name }}, labels: {{ $labels }}}
spec:
  selector: {matchLabels: {{ $labels }}}
  {{- /* Servers of 0.3 would refuse a new collector, and page for its targets. */}}
  {{- $strategy := "RollingUpdate" }}
  {{- range $founder := until (int .Values.servers.founders) }}
  {{- range lookup "v1" "Pod" $.Release.Namespace (print $.Release.Name "-server-" $founder) | dig "spec" "containers" list }}
  {{- if and (eq .name "server") (ne .image (include "vouch.image" $)) (regexMatch `:v?0\.3\b` .image) }}
  {{- $strategy = "OnDelete" }}
  {{- end }}
  {{- end }}
  {{- end }}
  updateStrategy: {type: {{ $strategy }}}
  template:
    metadata:
      labels: {{ merge (fromYaml $labels) (.Values.collectors.podLabels | default dict) | toJson }}
      annotations: {{ merge (dict "checksum/config" (toYaml .Values.collectors.config | sha256sum)) (.Values.collectors.podAnnotations | default dict) | toJson }}
    spec:
      {{- include "vouch.pod" (list . "collector") | nindent 6 }}
      affinity: {{ .Values.collectors.affinity | default dict | toJson }}
      terminationGracePeriodSeconds: {{ add $linger 30 }}
      containers:
        - name: collector
          {{- include "vouch.container" (list . "collector") | nindent 10 }}
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- include "vouch.items" .Values.collectors.extraEnv | indent 12 }}
          args:
            - collector
            - --dir=/data
            - --linger={{ $linger }}s
            - --config=/etc/vouch/config/prometheus.yml
            - --config-var=NODE=$(NODE)
            - --servers={{ include "vouch.urls" . }}
            - --status=:9191
            - --open # Only that port, which has no certificate and takes no samples.
            - {{ include "vouch.access" . }}
            {{- range .Values.collectors.flags }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: status, containerPort: 9191}]
          readinessProbe: {httpGet: {path: /-/ready, port: status}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /etc/vouch/credentials}
            - {name: config, mountPath: /etc/vouch/config}
            {{- include "vouch.items" .Values.collectors.extraVolumeMounts | indent 12 }}
      volumes:
        {{- include "vouch.items" .Values.collectors.extraVolumes | indent 8 }}
        {{- if $onNode }}
        - {name: data, hostPath: {path: /var/lib/{{ $role }}, type: DirectoryOrCreate}}
        {{- else }}
        - {name: data, emptyDir: {}}
        {{- end }}
        - {{ include "vouch.credentials" (list . "collector") }}
        - {name: config, configMap: {name: {{ $name }}}}
{{- end }}
