# Vouch's own health. VouchBlind is built in, since it must work when rules do not.
groups:
  - name: vouch
    rules:
      - alert: VouchServerDown
        expr: vouch_server_up == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} is down, and the others have its rules. The log has one copy fewer."

      # Route this to a service that pages when it stops: nothing here can say that all servers are gone.
      - alert: VouchWatchdog
        expr: vector(1)
        labels: {severity: none}
        annotations:
          summary: Alerts get from Vouch to Alertmanager.

  # These need a collector to scrape the servers' /metrics.
  - name: vouch-scraped
    rules:
      - alert: VouchRuleFilesRefused
        expr: vouch_rule_files_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses its rule files, and the old rules run. Its log has the line."

      - alert: VouchDecisionsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(vouch_rule_decision_seconds_bucket[5m]))) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Steps wait {{ $value | humanizeDuration }} for their decision."

      - alert: VouchDecisionsContradicted
        expr: max(increase(vouch_rule_corrections_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Late samples contradict past decisions. `vouch rules corrections` lists them.

      - alert: VouchQueriesRefused
        expr: sum by (reason) (rate(vouch_query_failures_total{reason=~"stale|unavailable|overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanize }} queries a second are refused as {{ $labels.reason }}."

      - alert: VouchNotificationsFailing
        expr: sum by (alertmanager) (rate(prometheus_notifications_errors_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.alertmanager }} does not take notifications."
