# promtool would have TrafficDropped fire, and HostDown not.
rule_files: [rules.yml]
tests:
  - name: two hosts of three fall silent
    input_series:
      - {series: 'parcels_total{instance="a", depot="d"}', values: 0+60x15}
      - {series: 'parcels_total{instance="b", depot="d"}', values: 0+60x5}
      - {series: 'parcels_total{instance="c", depot="d"}', values: 0+60x5}
      - {series: 'up{instance="b"}', values: 1x5}
    alert_rule_test:
      - {eval_time: 5m, alertname: TrafficDropped, exp_state: inactive}
      - {eval_time: 12m, alertname: TrafficDropped, exp_state: unknown}
      - {eval_time: 8m, alertname: HostDown, exp_state: firing, exp_alerts: [{exp_labels: {instance: b}}]}
    promql_expr_test:
      - {expr: sum(parcels_total), eval_time: 8m, exp_state: unknown}
      - {expr: parcels_total, eval_time: 8m, exp_state: unknown, exp_samples: [{labels: 'parcels_total{instance="a", depot="d"}', value: 480}]}
  - name: a later start, and histograms
    start_timestamp: 2027-03-01T09:00:30Z
    input_series: [{series: 'wait{instance="a"}', values: '{{count:2 sum:3 buckets:[2]}}x3'}]
    promql_expr_test:
      - {expr: 'year() + month() / 100 + minute() / 1e4', eval_time: 90s, exp_samples: [{value: 2027.0302}]}
      - {expr: sum(wait), eval_time: 2m, exp_samples: [{histogram: '{{count:2 sum:3 buckets:[2]}}'}]}
