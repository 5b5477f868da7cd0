{{- $labels := include "vouch.labels" (list . "server") }}
apiVersion: v1
kind: Service
metadata: {name: {{ .Release.Name }}-server, labels: {{ $labels }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # Servers must find each other in order to become ready.
  selector: {{ $labels }}
  ports: [{name: http, port: 9090}, {name: log, port: 9290}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .Release.Name }}-server, labels: {{ $labels }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-rules, labels: {{ $labels }}}
# Servers do not restart on an upgrade, and refuse a pattern that matches nothing. So they always watch this folder, and it is never empty.
{{- $files := dict "vouch-empty.yml" "groups: []" }}
{{- range $name, $file := .Values.rules }}
{{- $_ := set $files $name (ternary $file (toYaml $file) (kindIs "string" $file)) }}
{{- end }}
{{- /* Helm forgets the values that an upgrade does not give again, and without its rules the cluster would page nobody. */}}
{{- $before := (lookup "v1" "ConfigMap" .Release.Namespace (print .Release.Name "-rules")).data | default dict }}
{{- if and (not (kindIs "map" .Values.rules)) (omit $before "vouch-empty.yml") }}
{{- fail "this upgrade would remove every rule; give the same values as before, or --set-json 'rules={}' if that is what you want" }}
{{- end }}
data: {{ toJson $files }}
{{- range $set, $count := dict "server" .Values.servers.founders "added" .Values.servers.added }}
{{- $own := merge (dict "vouch/set" $set) (fromYaml $labels) | toJson }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .Release.Name }}-{{ $set }}, labels: {{ $labels }}}
spec:
  serviceName: {{ .Release.Name }}-server
  replicas: {{ $count }}
  podManagementPolicy: Parallel # No founder is ready until all have started.
  # `vouch status --wait` knows when the next server may stop, and Kubernetes does not.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ $own }}}
  template:
    metadata: {labels: {{ $own }}}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 120
      securityContext: {runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity: # Two replicas on one node would fail together.
          requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}]
      containers:
        - name: server
          {{- include "vouch.container" . | nindent 10 }}
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          args:
            - server
            - --dir=/data/vouch
            - --name=$(POD)
            - --listen=0.0.0.0:9090
            - {{ include "vouch.access" . }}
            {{- if eq $set "server" }}
            - --members={{ include "vouch.founders" (dict "root" . "prefix" "=") }}
            {{- else }}
            - --join={{ include "vouch.urls" . }}
            - --advertise=$(POD).{{ include "vouch.domain" . }}:9090
            {{- end }}
            - --rules=/etc/vouch/rules/[^.]*
            {{- range .Values.servers.flags }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: http, containerPort: 9090}, {name: log, containerPort: 9290}]
          readinessProbe: {httpGet: {path: /-/ready, port: http, scheme: {{ include "vouch.scheme" . }}}}
          resources: {{ toJson .Values.servers.resources }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /etc/vouch/credentials}
            - {name: rules, mountPath: /etc/vouch/rules}
      volumes:
        - {{ include "vouch.credentials" (list . "server") }}
        - {name: rules, configMap: {name: {{ .Release.Name }}-rules}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.servers.storage }}}}
        {{- with .Values.servers.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
{{- end }}
{{- end }}
