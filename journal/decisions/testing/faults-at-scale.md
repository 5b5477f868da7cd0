# Faults on more than three servers, and speed under overload

> Current. The same on more than three servers, and under overload.

The fault suite ran only on three servers, and did not check that queries stay fast under overload.
Somebody who had written none of the system added scenarios on five to seven servers, and a limit of 100 ms on the 99th percentile under overload.
The suite grew to 51 scenarios, and their failures showed 9 faults, of which 7 were fixed at once.

By someone who wrote none of the system, from what the project had set out to do and from `docs/`. The implementation was read
afterwards, to diagnose failures and to seed bugs. Five small fixes below are by the same person.

## Promised, and not checked until now

| promise | was | is |
| --- | --- | --- |
| Under overload, summary answers keep their speed. | only their share | `speed` |
| Under overload, healthy producers are still served. | a wait of 28 s passed | `outage`, 10 s: a longer wait makes one overdue |
| A shard lives on three servers, and any server answers. | every run had three servers | 15 `many-` scenarios, on 5 to 7 |
| Servers join, drain, are replaced and restart under load; `status` says when the next may stop. | not in this suite | 8 scenarios |
| Collectors find the servers from a few addresses. | they were given all | they are given three, and `renew` drains those |
| With one server lost, answers are back. | any one server's answer would do | `everywhere`: no two are silent for 10 s at once |
| A cut lasts 15 minutes, on any server. | any kill excused `cut_expired` for the rest of the run | only two servers down or starting in the cut's life |

The two corners of [final-check.md](../../checks/final-check.md) are closed, each with a unit test: a withheld stretch must run forwards from step to
step, and an answer after a twin's start vouches for every scrape but those that the twin fenced.

## The limit on speed

It was fixed before any run: **100 ms at p99**, our aim for a dashboard, over the recurring questions that were asked during the overload.
One that nobody answers is infinitely slow. A ratio to the calm p99 was rejected: that is about 3 ms, so it would fail on noise that nobody sees.

The machine is shared, so the limit is on top of the p99 of a *bystander*: an idle server that the same client asks for `1` at the same times.
It has two faults, both seen. When the machine stalls, it excuses everything: one `write-storm` passed at 2.2 s against 2.3 s. The report now says so
when that happens. And it understates what a busy machine does to a busy server, since the kernel favours a process that sleeps.

On `abe14f3`, `write-storm` fails both new demands: over 1% of 757 questions got no answer (bystander 58 ms), and a healthy pusher waited 28.6 s.

| summary p99 / the bystander's, ms | `e3fa0bf` | `0a4e3ee`, load average up to 170 | `088a7d7`, up to 150 |
| --- | --- | --- | --- |
| `write-storm` | 51 / 13 | 2,157 / 2,308 | **1,005 / 164, failed** |
| `many-storm` | not run | 162 / 144 | 109 / 708 |
| `write-flood` | 22 / 10 | 25 / 25 | 53 / 21 |
| `query-flood` | **125 / 3, failed** | **151 / 34, failed** | 48 / 5 |
| `alerts-flood` | not run | 59 / 5 | 57 / 4 |
| `dashboards` | 147 / 158 | 166 / 160 | 210 / 262 |
| `cardinality` | 2 / 2 | 12 / 9 | 6 / 5 |

`dashboards` shows little: its burst is over in about a second, and delays the client's questions to the bystander as much as those to the cluster.

## Every run

One 32-core machine, busy with other work (load average 25 to 170), two cores to a process.

| commit | scenarios | failed |
| --- | --- | --- |
| `9996193` | 16 of the old ones | none |
| `d5a6939` | 21 new | `many-no-http` (1), `many-two` (2), `many-alerts` (3), `renew` (4, 5), `rolling-kill` (5); `many-wipe` and `many-old-disk` were stopped (a) |
| `e3fa0bf` | five of those, and five overloads | `renew` (5), `query-flood` (6) |
| `412a4b3` with the fix for 6 | `query-flood`: 47 / 4 ms | none |
| `4d3f8e2` | `renew`, `rolling-kill`, `many-alerts` | none |
| `0a4e3ee` | all 51 | `move-cut-off` (7), `query-flood` (8), `twins` (b) |
| `0a4e3ee` | `query-flood` again, only to trace it: 64 / 12 ms | it does not count |
| `b2f4f77` | the 44 that are not overloads | none |
| `088a7d7` | the 7 overloads, and `-short` | `write-storm` (9) |

On `b2f4f77`, with one server lost, an ack took at most 6.5 s and at least 99.2% of recurring questions were answered from summaries. On `088a7d7`, under
overload, a healthy pusher waited at most 2.6 s, no process took more than 962 MiB, and nobody was absent.
No run showed a wrong number or lost an acknowledged sample.

1. **A relay waited 8 s for a holder that it could not reach by HTTP**, since liveness travels over the log. Acks took 14 s, and two pushers
   were declared absent. It now gives up when the HTTP probe fails (`e3fa0bf`).
2. **A collector gave a second silent server 5 s.** With two frozen, a host was declared absent. Now 2 s (`e3fa0bf`).
3. **A host was declared absent with one of five frozen.** Probably a relay to the frozen holder in the 250 ms after its listing had expired and before
   the routes were redone, which nothing cancelled. That is not proven. The fix for 1 bounds it, but passes are weak evidence for so narrow a race.
4. **Collectors were stranded for good.** They listed the servers every two minutes, and all that they knew were drained within that. Acks now
   say when the servers have changed (`e3fa0bf`).
5. **One join ended every earlier cut**, on the founders too: a shard that moves began a new roster. Fixed in `59bae7c`.
6. **A query over every series stopped its server for 100 to 400 ms at a time.** `append` copied its reply, which the runtime cannot interrupt, and a
   collection waited for it with everything else stopped. Alone, encoding 5.8 million points stalled another goroutine for 55 to 244 ms; in pieces, for 2 to 6 (`f7490ce`).
7. **A joiner that was cut off called a cut expired**, for good, though it could ask nobody. Now it is `unavailable` (`46154a6`).
8. **`query-flood` at a load average of 170. Not fixed.** The slow answers still come while a query over every series runs. A trace showed no long
   stop of the world, but threads that ran 60 to 110 ms without yielding, one of them inside `time.Now`: so probably the kernel had taken their cores.
9. **`write-storm`'s `speed`. Not fixed, and not run again.** The slow answers are in the storm's first three seconds; after that one took 106 ms and none
   of the rest over 90. The bystander took up to 1.5 s then too, and for one whole second was not asked at all, so the client itself had stalled, probably in starting its 3,000
   senders. Few of the bystander's samples saw that, and its p99 hides it. **The floods should come from another process than the one that times.**

The suite was wrong twice:

- (a) It waited for one server to show every shard's log trimmed, also those that it does not hold. It now asks each about its own.
- (b) It let an answer lack a twin's unacknowledged scrape for 4 s, but a collector sends every 5 s, and a frozen one not at all. Earlier runs were lucky in
  their phase. It now allows 5.5 s, or until the thaw; in return an answer may no longer lack scrapes of both twins (`9a75ce7`). The same record then passed.
  This loosens a check, so someone else read it, and accepted it ([final-check.md](../../checks/final-check.md)).

Passed, but worth knowing: a drained server leaves with its leases, so late samples wait about 6 s for their acks, as if it had died. And while one shard
has no majority, nothing at all is answered, even about other shards' hosts (`many-shard-lost`: 26 s, for a loss of 20).

## It can still fail

All 16 seeded bugs were caught, on `4d3f8e2` or, for `ack-before-apply`, `0a4e3ee`. Three old patches no longer fitted and were rewritten. The new ones:

| bug | scenario | check | sightings |
| --- | --- | --- | --- |
| a mirror answers without its lease | `many-no-http` | `values` | 5 |
| a kept point survives a mirrored shard's revision | `many-brief` | `values` | 760 |
| a silent shard is left out of a merge | `many-brief` | `values` | 55 |
| a mirror never turns to another holder, and queries are not passed on | `many-pause` | `everywhere` | 10 |

The first is only just caught, probably because a mirror without a feed mostly cannot fetch summaries either. The last was **not caught** in its first form, without its
second half: servers that lost their leases passed their queries on, and no promise was broken.

## Tests that their authors changed

Every test file that lost a line since `abe14f3` was read, but for benchmarks. Renames and new signatures are left out here.

| change | as strict? |
| --- | --- |
| `exact_at_cut.txt`, `TestSequenceCheck`: a revised cut comes from summaries for a moment | Stricter: the same value from both sources, and then the old expectation. |
| `Shard.Stable`'s test became `TestARefreshSeesARevisionFromWhileItsSliceWasAway` | It fails when kept points ignore revisions, but any other answer would have passed. **Now** it must be the exact one. |
| the simulation reads half of the shards through mirrors | Yes: the same oracle, and one more rare branch. Those copies publish after each record, so only the other half publishes in runs. |
| the writer's test no longer reused a buffer | **No**: nothing checked that `Submit` keeps none. **Now** it does again. |
| `TestWriterBoundsItsQueue` became `TestAFullLineupTurnsAwayTheHeaviest`; bulk is `Busy` only while the log moves | Yes, for the new policy. Both sides have a test. |
| `FuzzNothingSavedIsLost` became `FuzzSameAsPrometheus` | Stricter: a real TSDB as the oracle, and power cuts. It ignores a duplicate's error, but a dropped sample would still differ. |
| the raw store's damage and retention tests | Stricter: every file, and damage while open. The test for paths in an image went with the paths, and the window's with the window. |
| `TestANewcomerIsNotAbsent` restarts the server; the ruler's rig starts its mirrors early | Yes. Starting them early hides a server that has just come, and the restarts cover that. |
| `TestStepsBeyondRetentionAreLostOpenly` | Yes: real retention in place of a field, and still exact figures. |
| `await("firing Slow")` before the pages are checked | Yes: it adds a demand, and the checks follow unchanged. |
| bombs' memory from 400 to 160 MiB; `cutDelay(1, 0)` for `maxDelay` | Stricter; the same 350 ms. |
| the end-to-end rolling restart has four servers, not six, to save time | **A smaller workload.** It still has mirrors, and `rolling` and `rolling-kill` here have six, but they are not in `-short`. |
