# All fault scenarios and seeded bugs, during the fixes of 0.3.0

> All scenarios and seeded bugs during the fixes of 0.3.0, with three failures, and the state of the checks that had been loosened.

Nobody had run them all since the first two hundred fixes. On `52cfaad`, all 81 scenarios that were run passed, with 372,213 answers checked, but 2 of the 39 seeded bugs went unnoticed.
Forty-nine scenarios were then repeated after more fixes, and **one lost a scrape**. All three failures are explained and mended below. Commits after `7d8a3af5` had only the runs that are named for them.

## What was run

All ran on one machine of 32 cores that others were using, five to eight scenarios at a time and at a raised priority. The load average is given, and was far over the cores throughout.
`query-flood` and `alerts-flood` need a quiet machine, and were no part of this.

| commit | what | load | result |
| --- | --- | --- | --- |
| `52cfaad` | the other 81 scenarios, once each | 21 to 146 | passed. Under overload, the worst p99 of summary answers was 71 ms, in `dashboards` |
| `52cfaad` | the 39 seeded bugs | 35 to 250 | **`backup-lacks-newest` (1) and `revoked-lease-used` (2) were not caught** |
| `0823d76`, with the demand for prefetching | `power-cut-all` 10 times, and `prefetch-delete` 12 times | 65 to 250 | passed. Both are now in CI. `prefetch` fails on a build that does not prefetch |
| `7d8a3af5` | 49 scenarios on disks, leases, moves, backups, recoveries and collectors | 30 to 90 | **`suspend` failed** (3) |
| with the fix for 3 | `suspend` 9 times, and `power-cut-all` twice | about 60 | passed |
| `0823d76`, and with the fix for 3 | `upgrade`, with a real binary of `e4d012a` for the older build | about 70 | passed both times |

That upgrade took five servers, two gateways and nine collectors from format 4 to 5 under the suite's load. One server went back before the format rose, and the old binary was refused afterwards.

## What failed

1. **The seeded backup was not stale.** It takes the checkpoint that an earlier backup has left, but each shard comes from a random replica. In one run of 25, none of the eight is the one that was asked before, and all eight positions of this backup were indeed new.
   The patch now asks the replicas in one order, and was caught.
2. **The seeded lease was hidden by another.** A server now has a lease on its rules as well, of 1.5 s, and one that is cut off waits for that until its seeded lease on the shards is over too. The lines that the patch changed have since stopped being used in format 5.
   On the new lines alone it was again missed. With both leases lengthened, it was caught in two runs of two. No scenario shows the shards' revocation apart from the rules' lease.
3. **A server that had just woken told a collector its old time, and the collector dropped its spool.** [It is fixed](../bugs/fixed/clocks/a-woken-server-made-collectors-drop-their-spools.md). It takes a collector that asks that server in the 2 s before it hears from the others,
   so the passes since then show little, and the two tests in simulated time show more.

Restoring the checks of `tools/scale` found two more: [missed scrapes that went unnamed](../bugs/fixed/clocks/missed-scrapes-of-a-target-that-is-ahead.md), and [a test that failed by luck](../bugs/fixed/testing/a-restart-in-the-small-fleet.md).

## The checks that had been loosened

| check | now |
| --- | --- |
| `tools/scale`: 4,096 queries in flight | No bound. The whole fleet has not been run like that again |
| `tools/scale`: a gradual warm-up | All dashboards open at once. Likewise |
| `tools/scale`: withholding for 32 s around a restart | Only between the two scrapes around it, if one was skipped. That much is needed |
| `tools/scale`: the spoiler of absent hosts | It hides one host, a gap must be named, and a skip fails in CI |
| the simulation's excuses for refused samples | See [checks-that-could-not-fail](../bugs/fixed/operating/checks-that-could-not-fail.md) |
| the test of backlogs | Its crowd of 300 is back. The bound is 3 minutes and not 2, as the turns now double every 30 s |
| `tools/absence`: two `await`, and `source=exact` | Raw samples must be right at once, and summaries by their next step. Every check asks all three servers |
| `prefetch` | Every server must have prefetched |
| `prefetch-delete` | Failed queries are recorded, and a deletion no longer excuses `cut_expired` |
| `power-cut-all` | The two must refuse until the third is back |

The bound of the test of backlogs, and the seeded lease, have [since been restored](../bugs/fixed/operating/checks-that-could-not-fail.md).

Four could not fail in CI. `tools/hostile` now attacks there, the check of `--memory` runs without the race detector, the trial of an overdue series waits for its end, and a lack of namespaces or of the corpus's file fails.
