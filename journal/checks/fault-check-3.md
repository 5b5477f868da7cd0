# The independent check of prefetching, deletion and the reboot guard

> The independent check of prefetching, deletion and the reboot guard, and what is still open.

Prefetching, deletion, shorter leases and a guard against old snapshots were all new, and their authors had changed about twenty tests to match.
So a reviewer who wrote none of the code listed the promises afresh, added three scenarios, read the changed tests, and ran everything before and after the last fix.
None of 361,858 answers on `d797bbc` was wrong and no acknowledged sample was lost, but 2 of 80 scenarios missed their limit on speed, and the log stuck in 2 of 1,000 new simulated storms.
Two fixes followed, and a second reviewer [repeated the check](#the-check-repeated). Both fixes held, but two floods missed their limit on speed, and one new simulated seed gave a wrong summary, which a third fix mended.

## What was run

`d797bbc` was then the last change to the system. It ran on virtual machines of 8 cores, with six scenarios at a time, or one if it is timed. The earlier commits ran on a crowded machine of 32 cores.
The suite's own random seeds are fixed, and its timing differs in every run. The judge and the simulations were given new seeds.

| commit | what | result |
| --- | --- | --- |
| `f67444a` | the 30 reproductions from outside trials, unchanged | all fixed |
| `f67444a` | the new `prefetch` and `prefetch-delete` | passed |
| `fb0d2c6` | 67 scenarios, which leaves out those two and the overloads; the two new seeded bugs | **`rot` failed** (1); both bugs were caught |
| `d797bbc` | all 80 scenarios | **`rollout` (2) and `alerts-flood` (3) failed** on speed |
| `d797bbc` | `rot`, 30 more times | passed |
| `d797bbc` | the 30 reproductions | all fixed. Four could not start at first, for want of `vouch-host` or Prometheus on their machine, and were run again with them |
| `d797bbc` | `tools/sim`: 1,000 new seeds, and 250 on Raft | passed |
| `d797bbc` | the log's `TestRandomFaults`: 1,000 new seeds | **2 failed** (4) |

The judge ran on `d797bbc`, once for each workload, and shared its 8 cores with three servers and a gateway.

| workload | answers checked, and wrong | samples lost or doubled | dashboard p99 | cores |
| --- | --- | --- | --- | --- |
| `fleet.yaml` at an eighth | 1,000; 0 | 0 | 13 ms | 1.42 |
| `incident.yaml` at an eighth | 1,000; 0 | 0 | 344 ms. 13.5% were refused a panel, as its hosts were dark | 3.07 |
| `weeks.yaml` at 0.3 | 817; 0 | 0 | 10 ms | 0.40 |
| `weeks.yaml` at 0.15, through the gateway, with two freezes, a kill and a lost disk | 776; 0 | 0 | 17 ms, and none failed | 0.43 |

The other 39 seeded bugs were caught in a run by an author, shortly before the fix for 1. `-long`, `tools/alerts -long` and `tools/hostile` were not part of this check.

## What failed

1. **A shard stayed down for good after different damage on all three replicas.** Each restarted from another checkpoint, and none could lend samples as of another's position. It came once more in ten further runs,
   and in none of ten on `bfccb0c`, though the code at fault is older. [It is fixed](../decisions/storage/scrubbing.md#a-lender-that-has-restarted). If it still failed one run in ten, 31 passes in a row would have a chance of 4%.
2. **A backfill delayed other panels. This was new, and is fixed in `21c98d6`.** Their p99 in `rollout` was 173 ms, against a limit of 100. Alternated on one machine, `bfccb0c` had 29, 28 and 26 ms, and `d797bbc` had 326, 256 and 107.
   Single runs gave 24 ms on `717c46a`, 153 on `4062b13` and 140 on `8d6a246`. So it seems to have come with the three commits that made all summaries [take turns](../decisions/queries/incident.md).
   Every read waited for a first turn behind each new heavy read. Reads of up to 10,000 samples now take no turn. The fix's author measured 19, 19 and 19 ms on 8 cores, against 276 and 27 before.
3. **`alerts-flood` still has no margin.** It had a p99 of 239 ms. Alternated afterwards, `bfccb0c` had 139, 82 and 83 ms, and `d797bbc` had 56, 77 and 14. Those passes do not undo the failure.
4. **A log could stick after a reboot and a flipped bit. This is mostly fixed in `8a30919`.** The seeds are 7100832 and 7100971, which `TestRandomFaults` now always runs. No position was given out twice.
   In both, the leader was left with one damaged entry, and a rebooted replica stayed unverified for ever. The only sound copy was on a replica that did not know it to be committed, and the leader could not say so without the entry's term.
   It now takes that term from the entries on both sides, if they agree. Damage exactly at a change of term can still stall the log until `vouch recover`, which is untested.

With one server killed or frozen, and no overload or change of members, an ack waited 1.7 s at most. It waited 4.9 to 6.3 s where a server was cut off only one way or on one port, and 6.0 s with two servers lost. The suite's limit is 10 s.

## The check repeated

A second reviewer, who also wrote none of the code, ran these on `21c98d6`, on virtual machines of 8 cores as before. The simulation had the stricter oracle of `af9026c`.

| what | result |
| --- | --- |
| all 80 scenarios | None of 371,587 answers was wrong, and no acknowledged sample was lost. **`query-flood` and `alerts-flood` failed** on speed (5) |
| `rollout`, on three machines | passed, with a p99 of 20 ms on each |
| the log's `TestRandomFaults`: the two seeds above, and 3,000 new ones | passed |
| `tools/sim`: seeds 0 to 9,999 | passed |
| `tools/sim`: 1,000 new seeds | **1 failed** (6) |
| with the fix for 6: those 1,000, and 5,000 more | the 1,000 passed, and **4 of the others failed** (7) |
| with the fix for 6: six scenarios about collectors | **`twins` failed** (8) |
| `3d56f2f`, which is that fix: 24 other scenarios | passed. The remaining 50 were not run again |

The untimed scenarios were restarted once, before any had ended, because their machines lacked `nft`. The two upgrades could not build their older versions at first, and were run again with the whole source.
The judge, the 30 reproductions, the seeded bugs and the simulation on Raft were not repeated.

5. **The floods of queries miss their limit in some runs. This is still open.** `query-flood` had a p99 of 399 ms and `alerts-flood` 138, against a limit of 100.
   To see whether the fix for 2 was the cause, we then alternated builds with and without it. The runs vary too much to say, and the passes do not undo the failures.

   | p99 in ms | with the fix | without it |
   | --- | --- | --- |
   | `query-flood`, on the machine where it failed | 22, 12, 22 | 85, 41, 62 |
   | `query-flood`, on another | **138**, 16, 11 | 43, 67, 85 |
   | `alerts-flood` | 76, 51, 54 | 100, 25, 16 |

   Two of the nine runs without the fix broke `explicit`: three one-off queries in all had their connection reset, and so got no reason. We did not find out why, and nothing in the fix concerns connections.
6. **A summary could include a sample that was refused. This is fixed in `3d56f2f`.** In seed 8300071 of `tools/sim`, which now always runs, three points from summaries differed from the exact answer at the same cut, by up to 3%.
   A collector's scrape was refused for being 3 minutes ahead, so its partials were rightly distrusted up to that time. Then a second collector opened the same producer, which set that time back, in `roster/admit.go`.
   The first collector's later partials were accepted, though they had read the refused scrape. The seed fails without the fix for 2 as well.
   The fix never lowers that time when a collector opens. The second reviewer proposed it, and ran the seeds and the six scenarios with the same change before it was committed. The seed passes with it, and so do the tests of the roster, the tables and queries. Its price is that servers compute that producer's summaries until the refused time has passed.
7. **Four seeds name or withhold more than the oracle allows. This is still open.** They are 8400686, 8401408, 8401574 and 8402661, and they fail without the fix for 6 too. None shows a wrong value. We have not settled whether the system or the oracle is wrong.
8. **`twins` named a gap where no scrape was missing. This is still open.** It did so in one answer, and again at the same cut from raw samples. It had passed in the full run. The fix for 6 decides only which partials are accepted, so it is an unlikely cause.

The second reviewer also read these.

| change | verdict |
| --- | --- |
| A damaged entry takes its term from its neighbours. | Safe for Raft. Terms never fall along a log, so equal terms on both sides give the true one. Only applied entries can lack a term, and their contents still come only from a replica that has applied them. |
| Quick reads take no turn. | It cannot change an answer. But "quick" is an estimate, and the turns no longer bound how many such reads run at once. |
| `silentUntil` ends 5 minutes after a series stops, if its producer carries on. | Accepted, and stricter. A long hole that does end still excuses the producer's other series for its whole length. |
| `TestAcknowledgementsDoNotWaitForSummaries` holds the turns while it reads. | Accepted. It again shows that a read computes what the background has not, though only a quick one. It passed 20 times. |
| `prefetch` | Sound, but it does not demand that any step was prefetched. |
| `prefetch-delete` | Its bounds on the sums are right. Deletions come about every 2 s, so `cut_expired` is excused nearly throughout. A failed query of the sums is not recorded, and only 100 must succeed. |
| `power-cut-all` | It has the load and demands of `power-cut`. It does not demand that the two refuse to go on before the third returns. |

## The promises, and their checks

These come from the project's aims, the API and the documents. [guarantees.md](../../docs/guarantees.md) says how each check works.

| promise | its check under faults and load |
| --- | --- |
| An acknowledged sample is in every later answer, once, through crashes, replays and power cuts. | `saved` and `values`, in every scenario; the judge's audit |
| Sending again changes nothing, whichever owner a gateway picks. A conflict is refused with a reason. | `verdicts`. The `many-` scenarios have several sets of owners |
| Summaries equal the raw samples at one cut and one plan, or keep their declared bound. Sums are correctly rounded. | `values`, `plans`, `cut`, `certificate` |
| The watermark is within `max_staleness`, and nothing is shifted. | `fresh`, `values` |
| Whoever is missing is named, with the right `through`. Exactly the groups under `min_coverage` are withheld. | `named`, `withheld`, `blameless` |
| A clean answer lacks nothing that was produced, refused samples included. | `producers`, `producers-kill` |
| A refusal is explicit, and overload leaves summaries fast. | `explicit`; `speed`, which failed twice |
| A prefetched or cached step never outlives a late sample or a failover. | **New:** `prefetch` |
| After a deletion is acknowledged, no server answers from before it. | **New:** `prefetch-delete`. Before, only an end-to-end test of three counts |
| A silent server loses its leases, and does not answer from before a late sample. | `values` in `pause`, `partition` and their `many-` forms, which read back from the frozen server too |
| An old, empty or rolled-back disk catches up before it votes or answers. | `old-disk`, `wipe-trimmed`, `old-witness`, `old-snapshot` |
| After a power cut of all, two go on with `--trust-volume`, and all three without. | `power-cut`; **new:** `power-cut-all` |
| Different damage on all three loses nothing. | `rot`, `flip-logs` |
| One lost server costs at most 10 s, also through a gateway and during a move or an upgrade. | `outage`, `everywhere`, `summaries` |
| A backup has all that was acknowledged. A recovery keeps what the survivor has. | `backup`, `recover` |
| Alerts skip no step, and decide none twice. | the `alerts-` scenarios |
| A wrong clock does no harm. | `clocks` for senders; three reproductions and `tools/clocks` for servers and collectors |

Clients leave a step to the prefetcher only under a plan of 1,000 views, and no scenario had that on more than three servers. No instant query of the suite was changed by most late samples.
`prefetch` has both. A traced run had 1,597 prefetched ranges, 230 instants, and 97 steps that a client left to the prefetcher. The seeded `stale-cached-instant` and `cache-keeps-deleted` gave 2,205 and 800 wrong answers.

**These have tests, but none with a failing server under load:** renewing and revoking credentials, the bounds on connections, exemplars, `--absence-for`, and `vouch recover --without` after a reboot.

**No check demands these**, beside those at the end of the guarantees:
- An ack within 2 s of a server's failure. The figure is printed, but the limit is 10 s.
- A first look at days whose shard's first replica fails while computing it. The judge's run with faults had 207 zooms, but most repeated an earlier one.
- A deletion while a shard moves, or of series that collectors summarize. `prefetch-delete` deletes pushed ones.

## The second reading of changed tests

| change | verdict |
| --- | --- |
| `power-cut` and its simulated twin run with `--trust-volume`, and lose `/dev/shm`. | The old test demanded what [cannot hold](../decisions/replication/old-snapshots.md) beside another promise. But the change was **weaker**: no real power cut ran with the default flags. `power-cut-all` now does, with the same load and demands. |
| The simulation's `missedUntil` lets a sample that was too old be named for 5 minutes. | The old bound was wrong. The new one is **looser than it need be**: it excuses all of the producer's series, and also grows where the next sample is over 90 s away. It allows only more naming and withholding. |
| `silentUntil` extends that through any hole of the producer. | **Weaker, and not accepted as it was.** A series that stops without a marker has a hole without end, and so excused naming for ever, and not for 5 minutes. It could not hide a wrong value. `af9026c` bounds it. |
| A hole after the last step need not be named. A marker before a series' first sample may be followed by a gap. | Accepted. No value can depend on the first, and the second allows only more naming. |
| `through` is checked against acks; `blameless` excuses only a restart's hole; `produced` lost two excuses; partials are compared byte for byte. | Stricter. |
| The log's storms no longer wait after a snapshot, and half of those reboot. | Stricter. Failure 4 has such reboots. |
| Unit tests expect a refused series to be missing for 5 minutes. | Stricter. The old expectation was the bug. |
| The bit in "its last write" is flipped in the last *finished* write. A dead node's lease ends when that node thinks so. | The old tests were wrong, and the new are as strict. |
| `TestAcknowledgementsDoNotWaitForSummaries` frees the turns before it reads. | As strict about acks. It **no longer showed** that a read computes what the background has not. `af9026c` restores that. |
| Seeded bugs: `slow-failover`, `old-summaries-trusted`, `reboot-trusted`. | The first two seed the same bugs. The third is caught by `recovers`, which does not show a lost sample. |
| `tools/scale`: nested sums within 1e-10, offsets, set operators, `topk` by group. | Accepted. They concern only queries that it did not ask before. |
| `tools/scale`: its test hides all absent hosts and not one, and skips if it drew no such answer. | **Weaker.** It no longer shows that the check notices one hidden host, and a hidden host that is back after a gap goes unnoticed. |
| `tools/scale`: a group may be withheld around a killed collector's restart. | Looking at every scrape between the two is right. The 32 s around a restart is **looser, and not shown to be needed**, as the failed record was gone. |
| `tools/scale`: at most 4,096 panels in flight, and a long warm-up opens dashboards gradually. | **An easier load, made after a failure.** A panel that waits counts as failed, so nothing is hidden. But a pass with it does not answer the cold opening that failed. |
| A reader is cut off only after a second of idleness. | The same assertions, but the bound is looser by one reply, which is a change to the system. |
| The judge's copy, the browser's late host, tokens as JWTs, `tools/hostile -limited`. | The same demands. The tokens' tests were judged from their description alone. |

The fix for 1 was read too, without objection. It changes checkpoints, and what a borrower asks for, without a new format. So it must not meet an earlier build in one cluster.
The new scenarios excuse `cut_expired` for 10 s after a deletion is sent.
