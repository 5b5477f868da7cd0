# The fault suite

> Current. Real processes under load, judged from outside.

Tests that are written with the code share its blind spots.
So somebody who had not read the code wrote a suite that records what clients send and get back while real processes fail, and then checks that record against each promise.
Its first 21 scenarios found 6 bugs.

## The problem

Tests written with the code share its blind spots. `tools/faults` was written from the promises alone, before
its author had read the implementation, which was then read to diagnose failures and to seed bugs. It imports nothing
from `internal/`. [docs/guarantees.md](../../../docs/guarantees.md) lists the promises and their checks.

## Choices

These were reasoned about, not built both ways.

- **Record, then check.** A failure leaves a file that can be checked again, and the same driver serves a cluster on other machines.
- **Collectors stamp their own scrapes.** Targets that gave timestamps would make the oracle simple, but test the rare
  path. So each scrape carries its ordinal, its timestamp is read back afterwards, and must fit when it was served.
- **Writes in flight are enumerated, not excused.** Late samples go one at a time, so an answer may hold only a prefix
  of those unacknowledged. One prefix must explain the whole answer, which also checks that it has one cut.
- **One network namespace a cluster**, not one a process. Each process has its own group id, nftables marks its
  connections, and a rule drops one direction. Everything stays on loopback, and all clusters use the same ports.
- **Every scenario has the whole load**: 9 collectors and 6 pushers at 2 s, about 45 queries a second, replays, late
  samples, counter resets, and a plan change every 5 s. The worst bug was a plan change meeting an overload.

## Results, as they came

All on one 32-core machine that was busy with other work (load average 25 to 107), each process limited to two cores.

**First runs**, 20 scenarios: 10 passed, 4 found bugs, and 6 failed on the suite's own mistakes (below). `write-storm` was added
because `write-flood` never made the cluster push back, and found two more bugs. All six are in [bugs.md](../../bugs/fixed/before-0.4/bugs.md).

**After the fixes**, all 21 in 3 min 52 s, ten at a time: 20 passed, and `full-disk` failed: the TSDB panicked.
That has been fixed since (`rawstore/room.go`). One run at `e736226` passed, with 3,814 answers checked, 89.5% from summaries and
waits of up to 17.7 s for an answer and 23.1 s for an ack. [bugs.md](../../bugs/fixed/before-0.4/bugs.md) names one way in which a full disk can still stop a server.

| scenario | from summaries | longest wait for an answer | for an ack | watermark's age, p99 |
| --- | --- | --- | --- | --- |
| `kill` | 100% | 21 ms | 5.9 s | 15.2 s |
| `pause` | 99.4% | 0.5 s | 6.2 s | 17.0 s |
| `partition` | 99.4% | 0.5 s | 5.9 s | 15.1 s |
| `one-way` | 99.5% | 0.5 s | 5.7 s | 15.5 s |
| `wipe-trimmed`, `old-disk`, `flip` | 100% | 34 ms | 6.1 s | 14.7 s |
| `stragglers` | 100% | 12 ms | 71 ms | 21.2 s |
| `kill-all` (all down for 12 s) | 65.5% | 14.5 s | 14.1 s | 20.1 s |
| `second-failure` (no majority for 15 s) | 71.5% | 18.5 s | 18.5 s | 30.5 s |
| `query-flood` (3,656 of 3,895 refused) | 100% | 38 ms | 124 ms | 14.5 s |
| `dashboards` | 100% | 0.8 s | 0.6 s | 15.0 s |
| `write-storm` (16,777 of 20,524 refused) | 100% | 1.0 s | **30.3 s** | 39.3 s |

Refreshes overlap, so the wait for an answer is the time until any server gives one. The ten-minute backfill
(`-long depot`) passed, with 26,317 answers checked. In `write-storm` a modest pusher waits as long as those that flood:
nothing promises fairness between producers, and there is none.

## Where the suite was wrong

1. **It demanded the same plan version at an old cut**, as our first notes suggested. What is promised is only
   the producers' positions. It now demands those: the same `required`, and the same absent list.
2. **It let a killed collector lose 2 s of scrapes**, a guess. Collectors send every 5 s, and nothing unacknowledged is
   promised. It now allows 5.5 s, but no scrape at all that an answer had counted complete.
3. **It did not know of gaps.** A collector whose spool is cut short stays named, and its group withheld, for that stretch,
   as was promised. That is now allowed only for a spool that was harmed, and only over that time. A collector that is
   resending its spool may also be held incomplete back to where it stopped.
4. **Its collectors died with empty spools**, so there was nothing to cut short. They are now cut off for 12 s first.
5. **Its million-series host had the fleet's job name**, so that host's `up` turned up in the fleet's answers.

The first three change what passes. They were made by the suite's author.

## Independent review

Each change to a test was read against the promises by someone who wrote neither the test nor the code. No old test was
right and replaced, but several of the new ones let more through than they had to.

| change | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| 1. the plan at an old cut | Yes: a cut fixes only the producers' positions. | Not quite: each answer was held only to the oracle, so the two could differ by a write in flight, or in what they withheld. **Now** they must have the same watermark, withheld groups and values. |
| 2. 5.5 s of scrapes | Yes: a batch goes every 5 s, and only acks are promised. | For a killed collector it is stricter. But the 5.5 s before a twin started were excused even if an answer had counted them. **Now** they are not. |
| 3. gaps | Yes: the promise has a host that lost samples absent for that time. | Nearly. A gap needs a harmed spool, but a withheld stretch was checked only at its ends. **Now** at every step. Neither old nor new demands that a gap be reported. |
| 4. spools that hold something | Yes: 4.5 s is less than one batch. | Stricter: an intact spool must now deliver, and the hosts are away as long (27 s, was 26.5). It needs root now, which CI has. |
| 5. the wild host's job | Yes: its `up` belonged in those answers, and the oracle did not know the host. | Yes: the same flood and demands. |
| the log's incompressible entries | Yes: NATS compressed them, so Raft logs never filled. | Stricter. But the test of the largest entry still sent one repeated byte. **Now** it is random too. |
| `natsdisk_test.go` | Not known: only its last form was committed. | A cut at every byte must be noticed, as must each flipped bit. But one test skipped all 32 bits of the length. **Now** it skips only those that point past the end, as a torn write does. |
| OpenTelemetry waits for the watermark | Yes: an instant query is answered at the watermark. | The wait alone was weaker. The added read at the first push's time restores it: a gateway made to drop its first push fails there, and only there. **Now** the counter is read then too. |

The tightened tests found no bug. Thirteen scenarios were run with the tightened checker and all passed: `collectors`, `twins`, `depot`
and `stragglers` at `e736226`; and `collectors`, `kill`, `kill-all`, `pause`, `partition`, `one-way`, `second-failure`, `gateways`, `clocks`
and `write-storm` at `cad6503`. The three seeded bugs nearest to the changes (cut ignored, spool not resent, no withholding) are still caught.

## It can fail

`faults seeded` applies each patch in `testdata` to a copy. Each must be caught by the check that it names. All twelve were:

| bug | check | sightings |
| --- | --- | --- |
| no dedup | `verdicts` | 12 |
| ack before apply | `saved` | 27 |
| spool not resent | `saved` | 2 |
| no wait for leases | `values` | 78 |
| no repair of a dead host | `values` | 1,549 |
| stale cached point | `values` | 1,515 |
| mixed plans | `values` | 84 |
| cut ignored | `cut` | 61 |
| no withholding | `withheld` | 1,098 |
| watermark ignores a producer | `named` | 1,159 |
| absent not named | `named` | 3,227 |
| lease of 12 s | `outage` | 1 |

An ack before fsync cannot be caught by killing processes: that needs `drive` and real power loss, as in [real-machines.md](../../checks/real-machines.md).

## Not tried

A host that churns series just under its `sample_limit`; collectors with wrong clocks (only pushers have them);
and stragglers among thousands of producers, since this fleet is 15.
