# Vouch's own health. VouchRulesUnknown, VouchSummaryWrong and the alerts on clocks, disks, memory, cores and teams are built in, since they must work when rules do not.
groups:
  - name: vouch
    rules:
      - alert: VouchServerDown
        expr: vouch_server_up == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} is down, and the others have its rules. Start it again, and stop no other meanwhile."
          runbook_url: "{{ $externalURL }}/runbook/VouchServerDown"

      # Route this to a service that pages when it stops: nothing here can say that all servers are gone.
      # It also tells a server that is cut off that the others are deciding, so that it does not page.
      - alert: VouchWatchdog
        expr: vector(1)
        labels: {severity: none}
        annotations:
          summary: Alerts get from Vouch to Alertmanager.
          runbook_url: "{{ $externalURL }}/runbook/VouchWatchdog"

  # These need a collector to scrape the servers' /metrics.
  - name: vouch-scraped
    rules:
      - alert: VouchServerSlow
        expr: max by (server) (vouch_server_slow) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.server }} is much slower than the others, which do its work. `vouch status` says in what."
          runbook_url: "{{ $externalURL }}/runbook/VouchServerSlow"

      - alert: VouchCredentialsExpiring
        expr: |
          vouch_credentials_expiry_timestamp_seconds - time() < 14 * 86400
          or min by (role) (vouch_caller_credentials_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ if $labels.role }}A {{ $labels.role }} token that is in use{{ else }}The token or TLS certificate of {{ $labels.instance }}{{ end }} expires within two weeks. Renew it with `vouch certs --renew`."
          runbook_url: "{{ $externalURL }}/runbook/VouchCredentialsExpiring"

      - alert: VouchRuleFilesRefused
        expr: vouch_rule_files_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses its rule files, and the old rules run. Its log has the line."
          runbook_url: "{{ $externalURL }}/runbook/VouchRuleFilesRefused"

      - alert: VouchDecisionsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(vouch_rule_decision_seconds_bucket[5m]))) > 5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Rules take {{ $value | humanizeDuration }} to be decided, so pages are late. Look for rules that read raw samples, or a slow disk."
          runbook_url: "{{ $externalURL }}/runbook/VouchDecisionsSlow"

      - alert: VouchDecisionsContradicted
        expr: max(increase(vouch_rule_corrections_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Late samples contradict past decisions. `vouch rules corrections` lists them.
          runbook_url: "{{ $externalURL }}/runbook/VouchDecisionsContradicted"

      - alert: VouchStepsLost
        expr: max(max_over_time(vouch_rule_steps_skipped_total[1h])) > (max(vouch_rule_steps_skipped_total offset 1h) or vector(0))
        labels: {severity: ticket}
        annotations:
          summary: An outage outlasted the retention, so some steps of rules can never be decided. Do not trust ALERTS for those times.
          runbook_url: "{{ $externalURL }}/runbook/VouchStepsLost"

      - alert: VouchArchiveFailing
        expr: max(vouch_rule_archives_failing) > 0 or max(vouch_rule_archive_files_missing) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: A recording rule's steps are not being archived, or a server lacks some that were. Its lastError in /api/v1/rules, or the log, says why.
          runbook_url: "{{ $externalURL }}/runbook/VouchArchiveFailing"

      - alert: VouchQueriesRefused
        expr: sum by (reason) (rate(vouch_query_failures_total{reason=~"stale|unavailable|overloaded"}[5m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanize }} queries a second are refused as {{ $labels.reason }}. The runbook has an entry of that name."
          runbook_url: "{{ $externalURL }}/runbook/{{ $labels.reason }}"

      - alert: VouchNotificationsFailing
        expr: sum by (alertmanager) (rate(prometheus_notifications_errors_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.alertmanager }} does not take notifications, so pages may not arrive. Check that it runs and can be reached."
          runbook_url: "{{ $externalURL }}/runbook/VouchNotificationsFailing"

      - alert: VouchDataDamaged
        expr: sum by (instance) (increase(vouch_shard_repaired_segments_total[1h]) + vouch_shard_damaged_segments) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged stored samples. Other replicas make up for it. Check the disk."
          runbook_url: "{{ $externalURL }}/runbook/VouchDataDamaged"

      - alert: VouchDataLost
        expr: max by (shard) (vouch_shard_lost_spans) > 0
        labels: {severity: page}
        annotations:
          summary: "Some samples of shard {{ $labels.shard }} are damaged on every replica, and queries that need them are refused. Only a backup has them."
          runbook_url: "{{ $externalURL }}/runbook/VouchDataLost"

      # This needs a collector to scrape the --status address of `vouch backup --every`, as the job "vouch-backup".
      - alert: VouchBackupOverdue
        expr: time() - vouch_backup_last_success_timestamp_seconds > 1.5 * vouch_backup_interval_seconds or up{job="vouch-backup"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not finished the backup that is due, or is down. Its log says why."
          runbook_url: "{{ $externalURL }}/runbook/VouchBackupOverdue"
