# Moving over: a Prometheus server keeps its scrapes and its dashboards, and sends to a gateway as well.
global:
  scrape_interval: 15s
  external_labels:
    __replica__: a # b on the other server of a pair, which is then counted once; leave it out for a lone one

remote_write:
  - url: https://push.example.com:9190/api/v1/write
    authorization: {credentials_file: /etc/vouch/write/token}
    tls_config: {ca_file: /etc/vouch/write/ca.crt}
    queue_config:
      batch_send_deadline: 1s # Answers wait for every producer, so the default of 5s makes all of them older.

scrape_configs:
  - job_name: vouch # for grafana/vouch-dashboard.json and rules/vouch.yml
    scheme: https
    authorization: {credentials_file: /etc/vouch/read/token}
    tls_config: {ca_file: /etc/vouch/read/ca.crt}
    static_configs:
      - targets: [vouch.example.com:9090]
