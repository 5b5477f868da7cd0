{{- $labels := include "vouch.labels" (list . "gateway") }}
{{ include "vouch.serviceAccount" (list . "gateway") }}
---
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-gateway, labels: {{ $labels }}, annotations: {{ dig "service" "annotations" dict .Values.gateways | toJson }}}
spec:
  type: {{ dig "service" "type" "ClusterIP" .Values.gateways }}
  selector: {{ $labels }}
  ports: [{name: http, port: 9190}, {name: otlp-grpc, port: 4317}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-gateway, labels: {{ $labels }}}
spec:
  replicas: {{ .Values.gateways.replicas }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ merge (fromYaml $labels) (.Values.gateways.podLabels | default dict) | toJson }}
      annotations: {{ merge dict (.Values.gateways.podAnnotations | default dict) (dict "cluster-autoscaler.kubernetes.io/safe-to-evict-local-volumes" "vouch-receipt") | toJson }}
    spec:
      {{- include "vouch.pod" (list . "gateway") | nindent 6 }}
      automountServiceAccountToken: false
      affinity: {{ .Values.gateways.affinity | default dict | toJson }}
      containers:
        - name: gateway
          {{- include "vouch.container" (list . "gateway") | nindent 10 }}
          env: {{ .Values.gateways.extraEnv | default list | toJson }}
          args:
            - collector
            - --dir=/var/lib/vouch-receipt
            - --listen=:9190
            - --otlp-grpc=:4317
            - --servers={{ include "vouch.urls" . }}
            - --allowed-hosts={{ .Release.Name }}-gateway.{{ .Release.Namespace }}
            - {{ include "vouch.access" . }}
            {{- range .Values.gateways.flags }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: http, containerPort: 9190}, {name: otlp-grpc, containerPort: 4317}]
          readinessProbe: {httpGet: {path: /-/ready, port: http, scheme: {{ include "vouch.scheme" . }}}}
          volumeMounts:
            - {name: vouch-receipt, mountPath: /var/lib/vouch-receipt}
            - {name: credentials, mountPath: /etc/vouch/credentials}
            {{- include "vouch.items" .Values.gateways.extraVolumeMounts | indent 12 }}
      volumes:
        {{- include "vouch.items" .Values.gateways.extraVolumes | indent 8 }}
        - {name: vouch-receipt, emptyDir: {}}
        - {{ include "vouch.credentials" (list . "gateway") }}
