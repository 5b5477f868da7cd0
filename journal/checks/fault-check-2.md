# The independent check of the rewritten core

> The independent check after the log, the roster and the summaries were rewritten.

The log, the roster, the clocks and the summaries were all rewritten, and their authors had changed some fault tests to match.
So somebody who wrote none of it listed [the promises](../../docs/guarantees.md) afresh, read every changed test, added scenarios for the new summaries, and ran everything three times.
No value was wrong and no acknowledged sample was lost, in over 300,000 checked answers a pass; four other bugs were found and fixed, and speed under attack still misses its limits.

## What was run

All on one machine of 32 cores, which others were using. Its load average is given, since it decides the timed checks.

| commit | load | what | result |
| --- | --- | --- | --- |
| `9028975` | 60 to 660 | the 57 scenarios that are not overloads | 6 failed: `stragglers` (1), `silent-third` and `power-cut` (2, 6), `producers` (4), `recover` (5, 6), `pair` (6) |
| `9028975` | the same | the 30 reproductions from outside trials, unchanged | all fixed |
| `f6e6e09` | 40 to 200 | the 11 overloads | 3 failed: `blackout` (2), `query-flood` and `alerts-flood` (3) |
| `f6e6e09` and just before | 60 to 660 | the 6 new scenarios; 35 seeded bugs | `gateway-reads` failed (6); 34 bugs caught, and the last once it was seeded anew (7) |
| `87a3d33` | 60 | six of those that had failed, and the two upgrades; `tools/hostile` | all passed; `tools/hostile` failed (9) |
| `e217030` | 10 to 50 | all 76 scenarios; `tools/hostile` | `dashboards` and `alerts-flood` failed on speed (8); `tools/hostile` failed (9) |
| `7d6870c` | 10 to 150 | all 76 scenarios; the 30 reproductions; `tools/hostile` | `stragglers` failed (10), and `alerts-flood` on speed (8); all 30 are fixed; `tools/hostile` failed (9) |
| `98086ca` | 50 | `stragglers`, `collectors` and `twins`, after the fix for 10 | all passed. Nothing else was run on this commit, and the seeded bugs on none after `d63b2d3` |

## What failed, and what was done

1. **A collector that thawed was given gaps that it did not have**, and those steps were withheld for good. Fixed in the roster ([bugs](../bugs/fixed/before-0.4/bugs.md)).
2. **A series that began during an outage of the cluster was named absent.** We first took this for the machine's doing, as it appeared at a load of 660. But the answers all named one
   series that churns, and `blackout` then showed it on a calmer machine. Fixed in the roster.
3. **Refusing a flood took the whole server.** The flood is twenty times what one slot can answer, and stored aggregates had made its query so cheap that this meant 6,000 a second.
   The p99 of summary answers was over 3 s. Looking at only 250 new expressions a second during a flood made it 151 ms. Resting the slot half of the time made it 80 and 95 ms, so the limit of 100 is met barely, and not always.
4. **The test was wrong.** It took a scrape to be acknowledged after 2 s, but a collector sends every 5 s, so it demanded a series that no server had yet seen. Only a series' first 5.5 s are now excused.
5. **The test was wrong.** It demanded that `through` be the newest acknowledged sample of a *live* producer that is named for an old gap. Its timely samples wait for no lease, and lie after the watermark. It now demands the newest up to the watermark.
6. **The machine.** For six minutes its load was 300 to 660. Waits were 10 to 18 s against a limit of 10, a starved collector was named absent, and a recovery ended over 7 s after its command, so that its gap reached further than the check allows. No limit was changed.
7. **A seeded bug was no longer a bug.** A shard that is left out of a merge now fails the certificate's count of shards, so the answer came from raw samples. The patch now falsifies that count too.
8. **Speed, beside sixteen other clusters.** `dashboards` had a p99 of 163 ms with the bystander at 51, and `alerts-flood` 141 and 125 ms with the bystander under 8. So `alerts-flood` is not the machine's doing, and **is still open**: it passed in one run of three after the fix for 3.
9. **`tools/hostile` fails, and is still open.** No honest request failed under attack, where 41% did before summaries had a budget. But the p99 of acks was 186, 319 and 435 ms against about 125 allowed, and once that of refreshes was 215 ms after the crash. Its eight cores were shared. On `7d6870c` the largest process took 5.0 GiB under attack, against 3.4 and 3.9 before, and one server passed the test's bound of 6 GiB as it
   restarted after the crash. Its `--memory` was the machine's. `6d35609`, which gives a rush more room for garbage, is the likely cause; we have not confirmed that.
10. **A scrape was lost**, though not an acknowledged one: evening out timestamps put a thawing collector's second scrape on top of its first. Fixed in the scraper.

## What the suite did not reach

Its 15 producers lay in 8 shards, and a run of summaries is repaired in part only if under half of its producers have changed. Its work was too small to be asked of a peer, no query had
the 200,000 samples from which it is summarized on the spot, no window was long enough for aggregates, and nobody asked a gateway. The bulk fleet and `gateway-reads` reach all of those,
and seven new seeded bugs show that. The one in shared cuts needed the load to be built for it: four viewers ask after each of four late samples in a row, and 51 of some 4,000 answers were then wrong.

## The second reading of changed tests

| change | verdict |
| --- | --- |
| The simulation's oracle let a required producer's watermark pass its next sample by the sender's delay, up to 330 s. | **Too lax, and taken back.** A delay says when a sample arrives, and not which are due. The seeds pass without it. |
| The suite allows a gap wherever scrapes are missing. | Right, but a hole with a failed scrape in it did not have to be named, and nothing had to be withheld inside a hole. **Both are now demanded.** |
| `produced` lets a sample out of turn shorten the usual interval. | That excused bug 1. **It now holds for pushers only.** There it remains a departure from the promise, on the safe side, and the guarantees say so. A third remembered gap for each series would end it. |
| `produced` takes the length of a refusal from the roster's own rule, and excuses a pushed series with one sample. | Accepted: the promise gives such series no interval. Both allow only more naming. |
| The oracle knows replaced producers, streams, holes, long intervals and senders that batch. A series with one sample is withheld after 70 s. | The old expectations contradict the promise. The oracle now *allows* some naming and withholding where it used to demand or forbid it; `TestFleets` and `tools/absence` demand it. |
| `VouchRulesUnknown` must come between 56 and 120 s if a page is held back. | Stricter: there was no upper limit. |
| The log's scenarios that named JetStream's files. | Each has a counterpart but the stall before a restart that no longer exists. Losing unsynced writes after a trim is left to `power-cut`, which needs root, and to the simulated disks. |
| A recovery may name the time around it. A restarted collector may be named for a scrape that it missed. A held verdict may be saved once the lease has run out. | Right, and each is tied to the event that excuses it. |
| The scripts' counts of repaired producers; the tests of the old backfill queue, of counts of rebuilds, and of sketches that shrink with age. | They described what is gone. Values are compared as before. |

## Afterwards

`tools/hostile` also fails on a machine of 8 cores that ran nothing else, so the crowded machine was not the cause. Its ack p99 went from 4.4 ms in peace to 148 ms under attack, and that of refreshes from 3.6 to 90 ms.
After eight minutes a server passed the bound of 6 GiB, with a `--memory` of 28. The room that a rush gets for its garbage has since been limited to 1.5 GiB, and the test has not been run on that.

The fault suite has not been run in full on the two commits that came after `7d6870c` and `98086ca`: that limit, and reads waiting longer for a late step.

A further reader went through the changed tests that had had none.
- **The correction in 5 was not accepted, and is taken back.** The promise says that `through` is a producer's newest saved sample, live or not. So a live producer that is named for an old gap can fail that check again, when a server has yet to apply its newest acknowledged batch. [The system has since been mended](../decisions/completeness/refused-samples.md#a-named-producers-newest-sample).
- **`blameless` is too lenient since `639a109`.** One kill of a collector excuses all its later gaps, where it should excuse only those of the restart. It now excuses only the answers that read the hole in which the collector was killed.
- `expectHonestPartials` had ceased to notice missing or unplanned views. It now compares every byte with those of the batch's own plan. No browser test now sees the headline "cannot be read".
