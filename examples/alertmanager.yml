# prometheus-alertmanager --config.file examples/alertmanager.yml
# vouch up --dir data --hosts 20 --rules 'examples/rules/*.yml' --alertmanager http://127.0.0.1:9093
route:
  receiver: pager
  group_by: [alertname, depot]
  group_wait: 10s
  group_interval: 1m
  routes:
    - matchers: [severity = none]
      receiver: nobody

receivers:
  - name: nobody
  - name: pager
    webhook_configs:
      - url: http://127.0.0.1:5001/

inhibit_rules:
  # A dark depot is one page, not one for each of its hosts,
  - source_matchers: [alertname = DepotDark]
    target_matchers: [alertname = HostDead]
    equal: [depot]
  - source_matchers: [alertname =~ DepotDark|DepotFailing]
    target_matchers: [alertname = HostFailing]
    equal: [depot]
  # nor a ticket for the rules that cannot see them. A page that is held back may have another cause, and so gets through.
  - source_matchers: [alertname =~ DepotDark|HostDead|DepotFailing|HostFailing]
    target_matchers: [alertname = VouchRulesUnknown, cause = withheld, severity = ticket]
