# An untyped series that falls between two senders is named (a limit)

**How it shows.** At a failover, an untyped series that is lower for the new sender is named there. It may be a gauge, or a counter that was read out of order. If sure counters show the scrapes' order, its value is shown. Otherwise that metric is left out until it has caught up, or for `--max-ahead` and an interval. Send types, or select on `__sender__`.

**Found by.** A review of the design of pairs.

**Why it is a limit.** A gauge that dips once sends just what an untyped counter does that two overlapping scrapes, or a fast clock, have read in the other order. The first must be shown, and the second would fake a reset.

**Test.** The script `pairs/seams.txt`.
