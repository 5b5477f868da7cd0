# When a series was there

> Current. When a series was there, once the roster has forgotten it, and what is withheld if too many are.

A producer is complete in a group only while it has a series there. The roster kept a series' first and last time, and its pauses for a day, 32 at most.
After that the series [seemed to have been there all along](../../bugs/fixed/completeness/a-series-that-comes-back-makes-an-outage-good.md), and an outage of the group's other hosts was no longer withheld.

| option | verdict |
| --- | --- |
| keep every pause in the roster | No bound for a series that comes in bursts. |
| keep lifetimes in the raw store's cold index | The plan, and not built. A series that has come back is live, so the live catalog would need them too, kept right under late samples and deletions, and equal on replicas that cut their indexes at different times. And nothing would tell a reader when to look. |
| forget the life before a pause together with the pause | **Chosen.** |

The roster now errs on the safe side: such a series begins at the end of its newest forgotten pause, and its producer counts as having forgotten something.
So the old step is withheld at first, and that is just when coverage [looks forgotten series up](../../bugs/fixed/completeness/a-forgotten-partner-withholds-nothing.md). A step that is shown anyway costs nothing.
The lookup had the same fault, since it kept only a series' first and last sample. It now returns each life, which ends at a stale marker that nothing follows for two minutes.
A join likewise merged all the times of a partner. It now keeps them apart, for up to 64 partners and lives of one key.

The cost is a map entry for each series with a forgotten pause.

## Beyond the bound of the lookups

Lookups stop at 16 million units. A sample is one, and a series that is kept is 128 and its labels. Beyond that, and for every alerting rule, the roster guessed: a missing series had fed what its producer's others feed,
a series had been there since its producer began, and a partner that was forgotten had never been. [Each guess could show a group that had lacked too many](../../bugs/fixed/alerts/too-much-is-forgotten-to-look-up.md).

| option | verdict |
| --- | --- |
| no bound | A week's graph of a large fleet reads as much as its exact answer. |
| lifetimes on disk | They save the samples, but the labels alone stop a lookup at some tens of thousands of series. It moves the bound, and something must still happen there. |
| refuse at the bound, or just withhold | A large fleet always lacks somebody. In the test of 200 hosts with churning pods, withholding alone left 13 of 121 points. |
| **withhold, and prove with less** | Chosen. |

The guesses are deleted. Only known series make a producer complete, a forgotten missing series counts against all that its labels allow, and a step is withheld if a missing series may have had a forgotten partner.
Each lookup then only takes something back, so they can stop anywhere. They go from the newest step back. These keep them few:

- **Counting, not listing.** A group that lacks three producers is shown once thirty are found with samples. It stops there, keeps a number, and copies no catalog. That takes the 13 points to all but those of the real outage.
- **Only the partners of the missing series** are asked for, by their producer or their matching labels. It used to be every series of the join.
- **No partner is asked for** if the roster has one for the whole time, and another could add no group. That is the join with a host's own info series.
- **Only steps that are withheld** have their missing series looked up.
- **Slices of six hours** where a question covers them, so a window of 15 days is about 100 lookups for a shard, and not 2,160.

`BenchmarkADayOfChurn` has 1,000 hosts whose pods live for an hour, with two hosts dark at every moment. All points are shown, before and after. These are from one run each on a busy machine, in ms:

| graph | first, before | after | refresh, before | after |
| --- | --- | --- | --- | --- |
| `sum(x)` | 526 | 252 | 3.2 | 0.6 |
| by service | 239 | 771 | 85 | 4.0 |
| joined with an info series | 565 | 165 | 7.7 | 1.8 |

Wrong turns:

- The first count took only series that spanned a whole slice, so pods of ten minutes never counted. It now joins a producer's lives, and keeps the others' times if they are too few.
- With that count, and missing series looked up before anything was judged, the refreshes took 93 and 280 ms, mostly for counting copied catalogs.
- Asking for partners at just the missed steps showed more than a recent answer does, which allows a partner five minutes either way. The random tests found that.

What is left errs towards withholding. Counting needs a single selector with no `label_replace`, so other large graphs reach the bound sooner. A join between producers that is over it loses all its groups at the old steps that lack anybody.
A rule with an `offset` now waits for its lookups. Nothing was measured on 40,000 hosts, over a week, or with cold disks.
