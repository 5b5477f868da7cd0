
# Of six servers with --zones=3, one zone is killed for 40 s, and later another is frozen. Read the timeline, and `recovered_after_s`.
warmup: 30s
duration: 190s
events:
  - {at: 15s, do: kill, target: server-0, for: 40s}
  - {at: 15s, do: kill, target: server-1, for: 40s}
  - {at: 105s, do: pause, target: server-2, for: 40s}
  - {at: 105s, do: pause, target: server-3, for: 40s}
