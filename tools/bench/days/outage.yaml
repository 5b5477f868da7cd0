
# Every server is killed for two minutes, and the load never changes. Read `recovered_after_s`.
# Set $CPUS to so few cores that calm takes 80% of them.
warmup: 45s
duration: 6m
events:
  - {at: 20s, do: kill, target: server-*, for: 2m}
