{{- if .Values.collectors.enabled }}
{{- $labels := include "vouch.labels" (list . "collector") }}
{{- $name := print .Release.Name "-collector" }}
{{- $role := print .Release.Namespace "-" $name }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}, labels: {{ $labels }}}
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
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {checksum/config: {{ toYaml .Values.collectors.config | sha256sum | quote }}}
    spec:
      serviceAccountName: {{ $name }}
      tolerations: {{ toJson .Values.collectors.tolerations }}
      securityContext: {runAsUser: 0} # The spool must outlast the pod, and the node's folder for it is root's.
      containers:
        - name: collector
          {{- include "vouch.container" . | nindent 10 }}
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          args:
            - collector
            - --dir=/data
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
          resources: {{ toJson .Values.collectors.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /etc/vouch/credentials}
            - {name: config, mountPath: /etc/vouch/config}
      volumes:
        - {name: data, hostPath: {path: /var/lib/{{ $role }}, type: DirectoryOrCreate}}
        - {{ include "vouch.credentials" (list . "collector") }}
        - {name: config, configMap: {name: {{ $name }}}}
{{- end }}
