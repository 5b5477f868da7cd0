image:
  repository: vouch # where you have pushed it
  tag: "" # by default the chart's
  pullPolicy: IfNotPresent
imagePullSecrets: [] # such as {name: registry}

# Without TLS and tokens, for whoever can reach the pods. Otherwise the Secrets RELEASE-server,
# RELEASE-gateway and RELEASE-collector must exist: see docs/kubernetes.md.
# It spares you those Secrets, and what it saves in TLS was not measured. It is off because any pod
# could then write, delete and change rules. Turn it on only if you trust them all: journal/decisions/access/access.md.
open: false

# Each of servers, gateways and collectors takes the usual values that are listed under servers.
servers:
  founders: 3 # fixed at the first install
  # Whether a Job runs `vouch init`, which founds the cluster. Left empty, it is true for an install that neither restores nor finds
  # the volume of an added server. To `helm template` and Argo CD all is an install: set it to false once the cluster is there.
  init:
  added: 0 # that join later. Drain the last of them before you lower this
  storage: 50Gi
  storageClass: ""
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}} # Its budgets follow the limit.
  flags: [] # such as --retention=30d or --alertmanager=http://alertmanager-0.alertmanager:9093, once for each pod
  # Old days move to this s3://BUCKET/PATH: see docs/bucket.md. It needs a long --retention in flags, and credentials in
  # serviceAccount.annotations or extraEnvFrom. By default, 32 days stay on the volumes.
  objectStore: {url: "", localRetention: ""}
  # A prometheus.yml, for its alerting section, external_labels and evaluation_interval. With kubernetes_sd_configs
  # in it, servers are allowed to list pods, services and endpoints.
  config: {}
  # Each server reads its zone from its node's label, for which it is allowed to get nodes.
  zoneFromNode: true
  # By default, pods are spread over zones as evenly as the nodes allow. A list takes the place of that.
  topologySpreadConstraints:
  affinity: {} # added to the rule that no two servers share a node
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podLabels: {}
  podAnnotations: {}
  podSecurityContext: {} # laid over the defaults, which pass the restricted Pod Security standard
  securityContext: {} # likewise, for the container
  serviceAccount: {annotations: {}}
  extraEnv: []
  extraEnvFrom: []
  extraVolumes: [] # such as a backup to restore
  extraVolumeMounts: []

# Prometheus rule files, by name. Servers reload them when they change. An upgrade that leaves
# this out while there are rules is refused: give {} to remove them all.
rules:
# The names of your own ConfigMaps of rule files, for more than the few thousand rules that Helm has room for in a release.
# Servers reload their files too, but must be restarted for a change of this list. To remove them all, give [].
ruleConfigMaps:

gateways:
  replicas: 2
  service: {type: ClusterIP, annotations: {}}
  resources: {requests: {cpu: 250m, memory: 512Mi}}
  flags: []

collectors:
  enabled: true
  # Samples that wait for the servers are kept in a folder of the node, and outlast the collector's pod. That takes root and a
  # hostPath, so set it to false where the baseline or restricted Pod Security standard is enforced.
  # Left empty, it is true for a new release, and an upgrade keeps what the release has.
  spoolOnNode:
  # With false, a pod that is deleted while the servers are away goes on scraping until they have its samples, for at most so long.
  lingerSeconds: 900
  resources: {requests: {cpu: 10m, memory: 64Mi}}
  tolerations: [{operator: Exists}]
  flags: []
  # A prometheus.yml, in which ${NODE} is the collector's own node. Every job must keep to that
  # node, or each target is scraped by all of them.
  config:
    global: {scrape_interval: 15s}
    scrape_configs:
      - job_name: pods
        kubernetes_sd_configs:
          - role: pod
            selectors: [{role: pod, field: "spec.nodeName=${NODE},status.phase=Running"}]
        relabel_configs:
          - {source_labels: [__meta_kubernetes_pod_annotation_prometheus_io_scrape], regex: "true", action: keep}
          - {source_labels: [__meta_kubernetes_pod_annotation_prometheus_io_path], regex: (.+), target_label: __metrics_path__}
          - source_labels: [__address__, __meta_kubernetes_pod_annotation_prometheus_io_port]
            regex: (\[.+\]|[^:]+)(?::\d+)?;(\d+)
            replacement: $1:$2
            target_label: __address__
          - {source_labels: [__meta_kubernetes_namespace], target_label: namespace}
          - {source_labels: [__meta_kubernetes_pod_name], target_label: pod}
          - {source_labels: [__meta_kubernetes_pod_node_name], target_label: node}
