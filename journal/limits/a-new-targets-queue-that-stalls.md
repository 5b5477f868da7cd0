# A new target's stalled queue looks like dropped series (a limit)

**How it shows.** If one queue of a Prometheus stalls for over 7.5 s in a new target's first scrapes, clean answers lack its series until they come. `write_relabel_configs` that drop them look the same.

**Found by.** A review of the design of pairs.

**Why it is a limit.** Both fall short of the count that the scrape states. To wait for that count would name every healthy sender that drops a series, for ever.

**Test.** The script `pairs/twins.txt`.
