# A small fleet with a whole day of history, for day.txt.
seed: 7
history: 23h50m
warmup: 15s
duration: 5s

fleet:
  hosts: 400
  interval: 15s
  labels:
    - {name: site, values: 12, skew: 0.5}
    - {name: app, values: 12, skew: 0.8}

families:
  - {name: up, type: info}
  - {name: release_info, type: info, labels: {release: 4}}
  - {name: cpu_seconds_total, type: counter, dims: {mode: [idle, user, system]}, value: {dist: uniform, min: 0.1, max: 1}, decimals: 2, start: 5000}
  - {name: heap_bytes, type: gauge, dims: {pool: 2}, value: {dist: lognormal, median: 4e8, sigma: 0.6}, noise: 0.05, decimals: 0, churn: {label: pod, every: 8h}}
  - {name: lag_seconds, type: gauge, value: {dist: pareto, min: 0.01, alpha: 1.5}, hold: 10m, noise: 0.3}
  - {name: jobs_total, type: counter, dims: {kind: 3, outcome: [done, failed]}, value: {dist: lognormal, median: 4, sigma: 1},
     weights: {outcome: [1, 0.02]}, decimals: 0, reset_every: 9h}
  - {name: job_seconds, type: histogram, value: {dist: lognormal, median: 10, sigma: 0.7}, buckets: [0.1, 0.3, 1, 3, 10],
     observe: {median: 0.5, sigma: 1}, reset_every: 9h}
