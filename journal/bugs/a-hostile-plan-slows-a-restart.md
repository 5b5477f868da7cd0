# After a crash, a plan full of hostile queries slows honest dashboards (open)

**How it showed.** In the ten-minute run of `tools/hostile`, on eight cores of a busy machine. The attack itself was within the limits: no honest request failed, the refreshes' p99 was 68 ms, and the largest process took 5,722 MiB of 6,144. After the crash that follows, the dashboard was back in 99 s, and for the next 45 s its p99 was 249 ms, against a limit of 118.

**Cause.** It is not known. The servers were computing the hostile queries' summaries again, and each query now [waits for a peer](a-pause-of-both-clocks-outstayed-the-lease.md), which may be the busy one.

**Fix.** None was tried. The run was not repeated.

**Test.** `go test ./tools/hostile -timeout 20m -attack 10m`. It takes too long and too quiet a machine for CI, so none there is marked as expected to fail.
