  # One more fault: a quarter of the fleet is over 15 minutes behind, and sends again 20 s into the measurement.
  # That is 225 s of the whole fleet's samples. Saved at three times the live rate, the timeline's scrapes owed are gone 113 s later.
  # It needs a history of over 15 minutes.
  - {kind: cutoff, hosts: 0.25, ago: 14m, for: 20s}

warmup: 30s
duration: 5m
