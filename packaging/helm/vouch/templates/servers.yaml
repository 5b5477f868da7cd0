{{- $labels := include "vouch.labels" (list . "server") }}
{{ include "vouch.serviceAccount" (list . "server") }}
{{- $allowed := list }}
{{- if .Values.servers.zoneFromNode }}
{{- $allowed = append $allowed `{apiGroups: [""], resources: [nodes], verbs: [get]}` }}
{{- end }}
{{- if contains "kubernetes_sd_configs" (toJson .Values.servers.config) }}
{{- $allowed = append $allowed `{apiGroups: [""], resources: [pods, services, endpoints], verbs: [list, watch]}` }}
{{- $allowed = append $allowed `{apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}` }}
{{- end }}
{{- if $allowed }}
{{- $role := printf "%s-%s-server" .Release.Namespace .Release.Name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $role }}, labels: {{ $labels }}}
rules: [{{ join ", " $allowed }}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $role }}, labels: {{ $labels }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects: [{kind: ServiceAccount, name: {{ .Release.Name }}-server, namespace: {{ .Release.Namespace }}}]
{{- end }}
{{- with .Values.servers.config }}
---
apiVersion: v1
kind: Secret # It may have an Alertmanager's password.
metadata: {name: {{ $.Release.Name }}-server-config, labels: {{ $labels }}}
data: {prometheus.yml: {{ toYaml . | b64enc }}}
{{- end }}
---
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
{{- /* A ConfigMap holds 1 MiB. Beyond that, files go to others by a hash of their names. A file that moved could
be missing for a moment, which would end its alerts, so one that is in the first ConfigMap stays while it fits. */}}
{{- $room := 1000000 }}
{{- $overflows := 32 }}
{{- $others := dict }}
{{- if gt (len (toJson $files)) $room }}
{{- $first := dict "vouch-more.yml" "groups: []" }}
{{- range $name, $text := $files }}
{{- if and (hasKey $before $name) (lt (len $text) $room) }}
{{- $room = sub $room (add (len $name) (len $text)) }}
{{- $_ := set $first $name $text }}
{{- else }}
{{- $other := print (mod (atoi (adler32sum (sha256sum $name))) $overflows) }}
{{- $_ := set $others $other (set (index $others $other | default dict) $name $text) }}
{{- end }}
{{- end }}
{{- $files = $first }}
{{- end }}
data: {{ toJson $files }}
{{- range $other, $its := $others }}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ $.Release.Name }}-rules-{{ $other }}, labels: {{ $labels }}}
data: {{ toJson $its }}
{{- end }}
{{- range $set, $count := dict "server" .Values.servers.founders "added" .Values.servers.added }}
{{- /* Each of these has a volume of its own, since in a projected one, files of the same name would hide each other. */}}
{{- $outside := $.Values.ruleConfigMaps }}
{{- $hadSome := lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $.Release.Name "-server") | toJson | contains "/etc/vouch/rules*/" }}
{{- if and $hadSome (not (kindIs "slice" $outside)) }}
{{- fail "this upgrade would remove the rules of ruleConfigMaps; give the same values as before, or --set-json 'ruleConfigMaps=[]' if that is what you want" }}
{{- end }}
{{- $own := merge (dict "vouch/set" $set) (fromYaml $labels) | toJson }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .Release.Name }}-{{ $set }}, labels: {{ $labels }}}
spec:
  serviceName: {{ .Release.Name }}-server
  replicas: {{ $count }}
  podManagementPolicy: Parallel # No founder is ready until all have started, and init.yaml has run.
  # Readiness covers the pod that has restarted, but only `vouch status --wait` covers moves, and the upgrade from 0.5 cannot roll.
  # The chart never runs `vouch upgrade finalize`, since that ends the way back.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ $own }}}
  template:
    metadata:
      labels: {{ merge (fromJson $own) (.Values.servers.podLabels | default dict) | toJson }}
      annotations: {{ toJson .Values.servers.podAnnotations }}
    spec:
      {{- include "vouch.pod" (list . "server") | nindent 6 }}
      automountServiceAccountToken: {{ not (empty $allowed) }}
      terminationGracePeriodSeconds: 120
      {{- /* Two replicas on one node would fail together. */}}
      {{- $apart := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (fromYaml $labels)) }}
      {{- $given := deepCopy (.Values.servers.affinity | default dict) }}
      {{- $required := "requiredDuringSchedulingIgnoredDuringExecution" }}
      {{- $terms := append (dig "podAntiAffinity" $required list $given) $apart }}
      affinity: {{ mergeOverwrite $given (dict "podAntiAffinity" (dict $required $terms)) | toJson }}
      containers:
        - name: server
          {{- include "vouch.container" (list . "server") | nindent 10 }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            {{- include "vouch.items" .Values.servers.extraEnv | indent 12 }}
          args:
            - server
            - --dir=/data/vouch
            - --name=$(POD)
            {{- if .Values.servers.zoneFromNode }}
            - --zone-of-node=$(NODE)
            {{- end }}
            - --listen=0.0.0.0:9090
            - {{ include "vouch.access" . }}
            {{- if eq $set "server" }}
            - --members={{ include "vouch.founders" (dict "root" . "prefix" "=") }}
            {{- else }}
            - --join={{ include "vouch.urls" . }}
            - --advertise=$(POD).{{ include "vouch.domain" . }}:9090
            {{- end }}
            - --rules=/etc/vouch/rules{{ if $outside }}*{{ end }}/[^.]*
            {{- if .Values.servers.config }}
            - --alerting-config=/etc/vouch/config/prometheus.yml
            {{- end }}
            {{- with .Values.servers.objectStore }}
            {{- if .url }}
            - {{ print "--object-store=" .url | quote }}
            {{- end }}
            {{- if .localRetention }}
            - --local-retention={{ .localRetention }}
            {{- end }}
            {{- end }}
            {{- $previous := "" }}
            {{- range .Values.servers.flags }}
            {{- $restores := or (regexMatch "^--restore(=|$)" (toString .)) (eq $previous "--restore") }}
            {{- if or (eq $set "server") (not $restores) }}
            - {{ quote . }}
            {{- end }}
            {{- $previous = toString . }}
            {{- end }}
          ports: [{name: http, containerPort: 9090}, {name: log, containerPort: 9290}]
          readinessProbe: {httpGet: {path: /-/ready, port: http, scheme: {{ include "vouch.scheme" . }}}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /etc/vouch/credentials}
            - {name: rules, mountPath: /etc/vouch/rules}
            {{- range $n, $name := $outside }}
            - {name: rules-{{ $n }}, mountPath: /etc/vouch/rules-{{ $name }}}
            {{- end }}
            {{- if .Values.servers.config }}
            - {name: config, mountPath: /etc/vouch/config}
            {{- end }}
            {{- include "vouch.items" .Values.servers.extraVolumeMounts | indent 12 }}
      volumes:
        {{- include "vouch.items" .Values.servers.extraVolumes | indent 8 }}
        - {{ include "vouch.credentials" (list . "server") }}
        {{- if .Values.servers.config }}
        - {name: config, secret: {secretName: {{ .Release.Name }}-server-config}}
        {{- end }}
        {{- range $n, $name := $outside }}
        - {name: rules-{{ $n }}, configMap: {name: {{ quote $name }}}}
        {{- end }}
        - name: rules
          projected:
            sources:
              - configMap: {name: {{ .Release.Name }}-rules}
              {{- range until $overflows }}
              - configMap: {name: {{ $.Release.Name }}-rules-{{ . }}, optional: true}
              {{- end }}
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
