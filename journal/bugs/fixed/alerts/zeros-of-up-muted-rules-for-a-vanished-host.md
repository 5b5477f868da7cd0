# The zeros of `up` muted the usual rules for a pushing host that has vanished

**How it showed.** One of ten pushing hosts died. `time() - timestamp(up) > 60`, `up offset 8m unless up`, `count_over_time(up[1m]) < 6` and `count(up) < 10` were true as queries. As rules they were false, with no sign of it.

**Found by.** A tester of the core.

**Cause.** A rule sees zeros for a silent target, and [only three functions](absent-up-never-pages.md) did without them. To all else that asks whether or when there are samples, the host was still there.

**Fix.** `up` also gets no zeros under `timestamp`, `ts_of_first_over_time` and `ts_of_last_over_time`, or on the right of `unless`, unless a comparison is on the way. Nor does it anywhere in a side of the outermost `or` that only counts it, or has it on the left of `unless`. `count(up == 0) / count(up)` keeps them on both sides. So do a count by which another metric is divided, and one that keeps a rule to the larger jobs.

**Test.** `TestRulesForAVanishedHostFireAsTheirQueriesDo` in `internal/ruler`.

**Cost.** At first, [some true alerts resolved](the-size-of-a-fleet-forgot-its-dead.md). Rules that both count `up` and compare its values [followed](zeros-of-up-hid-a-lossy-host.md).
