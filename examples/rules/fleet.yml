# Dead hosts and dark depots. With the inhibitions of ../alertmanager.yml, a dark depot is one page.
# Replace `depot` with the label that says which of your hosts fail together.
groups:
  - name: fleet
    interval: 5s
    rules:
      - alert: DepotDark
        expr: max by (depot) (vouch_producer_up{depot!=""}) == 0
        # Hosts come back one by one, and the stragglers are not news.
        keep_firing_for: 1m
        labels: {severity: page}
        annotations:
          summary: "No host of {{ $labels.depot }} is heard from. Check its network, its power and its gateway."
          runbook_url: "{{ $externalURL }}/runbook/DepotDark"

      - alert: HostDead
        expr: vouch_producer_absent
        # A depot's hosts fall silent within one scrape interval of each other. This and
        # Alertmanager's group_wait must add up to more than that, so that DepotDark is first.
        for: 5s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not heard from. Check the host and its collector. If it is gone for good, retire it."
          runbook_url: "{{ $externalURL }}/runbook/HostDead"

  # A host that is scraped from elsewhere is still heard of when it dies: its scrapes fail.
  - name: scrapes
    interval: 15s
    rules:
      - alert: DepotFailing
        expr: max by (depot) (up{depot!=""}) == 0 unless max by (depot) (vouch_producer_up) == 0
        for: 45s
        keep_firing_for: 1m
        labels: {severity: page}
        annotations:
          summary: "Scrapes of every host of {{ $labels.depot }} fail. Check its network and its power."
          runbook_url: "{{ $externalURL }}/runbook/DepotFailing"

      - alert: HostFailing
        expr: max by (instance, depot) (up) == 0 unless on (instance) vouch_producer_absent
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Scrapes of {{ $labels.instance }} fail. Check the host and its exporters."
          runbook_url: "{{ $externalURL }}/runbook/HostFailing"
