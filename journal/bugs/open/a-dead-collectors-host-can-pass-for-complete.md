# A dead collector's host can pass for complete beyond its seal (open)

**How it shows.** In seed 2091 of the simulation, a collector has sealed only 2:25, and its host has a later sample at 4:35. At 5:36 an answer names the host for a gap, but requires it up to a watermark of 5:35, and does not call it absent.

**Found by.** [Two thousand seeds of the simulation](../../checks/promise-check-14.md).

**Cause.** Not traced. The collector's lane seems to retire, and the later sample to revive its host. That may be right, and then the oracle is wrong. Seed 1449 fails in the same words, and ends at a limit.

**Test.** None. `go test ./tools/sim -run Seeds -seeds 1 -first 2091` fails.
