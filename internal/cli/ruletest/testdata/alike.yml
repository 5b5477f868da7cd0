# promtool passes these too.
rule_files: [rules.yml]
tests:
  - name: traffic drops at every host
    external_labels: {site: north}
    interval: 1m
    input_series:
      - {series: 'parcels_total{instance="a", depot="d"}', values: 0+60x5 330+30x9}
      - {series: 'parcels_total{instance="b", depot="d"}', values: 0+60x5 330+30x9}
    alert_rule_test:
      - {eval_time: 5m, alertname: TrafficDropped}
      - eval_time: 10m
        alertname: TrafficDropped
        exp_alerts:
          - exp_labels: {depot: d, severity: page}
            exp_annotations: {summary: d in north sorts 1 a second}
    promql_expr_test:
      - expr: depot:parcels:rate2m
        eval_time: 4m
        exp_samples: [{labels: 'depot:parcels:rate2m{depot="d"}', value: 2}]
      - expr: parcels_total{instance="a"} @ 120 + on (instance) timestamp(parcels_total offset 1m)
        eval_time: 4m30s
        exp_samples: [{labels: '{instance="a"}', value: 300}]
  - name: hosts fail at once, and a backup grows old
    interval: 1m
    input_series:
      - {series: 'up{instance="a"}', values: 0x9}
      - {series: 'up{instance="b"}', values: 0x9}
      - {series: 'backup_timestamp_seconds{instance="a"}', values: 60x9}
    alert_rule_test:
      - {eval_time: 0, alertname: ManyAlerts, exp_alerts: [{}]}
      - {eval_time: 6m, alertname: BackupOld}
      - {eval_time: 7m, alertname: BackupOld, exp_alerts: [{exp_labels: {instance: a}}]}
