groups:
  - name: clock
    rules:
      - alert: Old
        expr: time() - last_ok > 300
        annotations:
          age: '{{ query "time() - last_ok" | first | value }} at {{ now }}'
          step: '{{ query "last_over_time(vector(time())[1h:7m])" | first | value }}'
