# Nothing may show that a test is played at another time.
rule_files: [clockrules.yml]
tests:
  - name: a template
    input_series: [{series: 'last_ok{instance="a"}', values: 0x12}]
    alert_rule_test:
      - {eval_time: 10m, alertname: Old, exp_alerts: [{exp_labels: {instance: a}, exp_annotations: {age: 600 at 600, step: '420'}}]}
    promql_expr_test:
      - {expr: 'time() == bool 1.1', eval_time: 1100ms, exp_samples: [{value: 1}]}
      - {expr: 'last_over_time(vector(time())[1h:11m]) + last_over_time(vector(time())[1h:13m])', eval_time: 14m, exp_samples: [{value: 1440}]}
  - name: a start within an hour
    start_timestamp: 2027-01-01T00:30:00Z
    promql_expr_test:
      - {expr: 'max_over_time(minute()[2h:1h])', eval_time: 1m, exp_samples: [{value: 0}]}
