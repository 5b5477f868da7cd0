{{- $labels := include "vouch.labels" (list . "gateway") }}
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-gateway, labels: {{ $labels }}}
spec:
  selector: {{ $labels }}
  ports: [{name: http, port: 9190}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ .Release.Name }}-gateway, labels: {{ $labels }}}
spec:
  replicas: {{ .Values.gateways.replicas }}
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata: {labels: {{ $labels }}}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true}
      containers:
        - name: gateway
          {{- include "vouch.container" . | nindent 10 }}
          args:
            - collector
            - --listen=:9190
            - --servers={{ include "vouch.urls" . }}
            - --allowed-hosts={{ .Release.Name }}-gateway.{{ .Release.Namespace }}
            - {{ include "vouch.access" . }}
            {{- range .Values.gateways.flags }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: http, containerPort: 9190}]
          readinessProbe: {httpGet: {path: /-/ready, port: http, scheme: {{ include "vouch.scheme" . }}}}
          resources: {{ toJson .Values.gateways.resources }}
          volumeMounts: [{name: credentials, mountPath: /etc/vouch/credentials}]
      volumes:
        - {{ include "vouch.credentials" (list . "gateway") }}
