groups:
  - name: depots
    interval: 15s
    rules:
      - record: depot:parcels:rate2m
        expr: sum by (depot) (rate(parcels_total[2m]))
      - alert: TrafficDropped
        expr: depot:parcels:rate2m < 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.depot }} in {{ $externalLabels.site }} sorts {{ $value }} a second'
      - alert: HostDown
        expr: up == 0
      - alert: BackupOld
        expr: time() - backup_timestamp_seconds > 300 and on () hour() == 0
      - alert: ManyAlerts
        expr: count(ALERTS{alertname="HostDown"}) > 1
