# vouch plan apply tallowmere examples/tallowmere-rules.yml examples/tallowmere-dashboard.json
groups:
  - name: tallowmere
    interval: 15s
    rules:
      - record: region:http_requests:rate1m
        expr: sum by (region) (rate(http_requests_total[1m]))

      - alert: ServiceFailing
        expr: |
          sum by (service) (rate(http_requests_total{code="500"}[1m]))
            / sum by (service) (rate(http_requests_total[1m])) > 0.05
        for: 1m
        annotations:
          summary: "{{ $labels.service }} fails {{ $value | humanizePercentage }} of its requests."

      - alert: ParcelsPilingUp
        expr: dispatch_queue_parcels > 2000
        for: 5m
        annotations:
          summary: "{{ $value }} parcels wait at {{ $labels.depot }}."
