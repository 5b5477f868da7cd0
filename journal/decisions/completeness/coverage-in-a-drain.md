# Counting absentees while a backlog drains

> Current. Counting absentees when every one of them changes between two refreshes.

The caches of the first table have since given way to [footprints](footprints.md).

**The problem.** To decide which groups to withhold, a panel keeps a count of the producers that are missing from each group at each step, and enters only the absentees that have changed.
While a region is dark, few change. While its backlog drains, every one changes between any two refreshes, since a scrape comes in pieces. That took 14 of 162 CPU seconds in a profile of six servers.

| what was dear | now |
| --- | --- |
| Each piece left an entry in the count's caches. When those were full, the count was begun afresh, with every host of the fleet. | Only the caches are dropped. The count is begun afresh every 64th time, to be rid of old groups. |
| For each host that lacked a piece, we worked out which groups it would carry on in once those series were presumed down. The piece nearly always comes first. | That is left until 20 s before it matters. |
| A host that lacked some of its groups was entered in each group by itself. | It is entered once for all its groups, and then corrected in those that it lacks. |
| With a join, each piece of each host was evaluated to find its groups. | Pieces with the same series share the result, unless it depended on the time that was missed. |

The changes were made together. The fuzz test against the naive count fails if the second is left without its later correction.

**Measured** once, with 0.4 of the fleet on three servers and 13 cores. The largest region was dark for 55 s, with no rush of viewers and no server killed. So this is not the run above, and the two do not give a ratio.
Counting took 3.4 of 112 CPU seconds in the drain. Dashboards' p99 in each ten seconds was 9, 20, 152, 91, 56, 25, **478**, 27 and 14 ms, and the worst minute's was 243.

The 478 is the drain, which lasted about four seconds. Panels then wait for the repairs that they have ordered, and not for a core.
Repairs took 22 of those CPU seconds, a third of it in reading raw samples. When the region went dark, rules' readings took three times as much as all dashboards.

## Queries that wait

In the drain of a bad day with too few cores, reading summaries took 16% of the servers' time, mostly to find out which steps still held. Up to 236 queries on a server were waiting for repairs, and each tried again every 128 ms.
While repairs are behind, each step holds at a position of its own, and had its own search of the change log. So a try cost the square of the delay. Each entry in an older, packed page also cost half of that page.

A packed page now has its entries' offsets, for two more bytes each, and one walk serves all of a view's steps. `BenchmarkChangesOfAViewThatIsBehind` went from 3.6 to 4.6 ms to 0.07 to 0.08, in three runs each on a busy machine.
Seven of eight retries also stop at the first shard that is still late. We had guessed that these searches held up the log, which needs their lock, but it had waited only 1.4 s in all.

The roster had a like fault. Each query cuts where its own views were repaired, so cuts come in no order, and an earlier one had all of a scope's producers counted afresh. Reading the roster took up to 15% of the servers' time.
A scope now goes back by the producers that have changed, and a producer keeps its last earlier state, so that panels do not enter it anew. A crowd of waiting queries also retries a quarter as often.

We ran the bad day at half its length, with half the fleet, on three servers that shared 13 cores with the gateway and the judge. That is too few on purpose.

| | before | after |
| --- | --- | --- |
| reading the roster, and counting absentees, in the rush | 15% and 19% of the time | 5% and 4% |
| the most scrapes owed | 149,000 | 43,000 |
| dashboards that failed, 90 s after the region had returned | all | none |
| dashboards that failed, in the whole run | 89% | **65%** |
| pages that had not come when the judge gave up | 413 of 500 | none, with a p99 of 46 s |

Each was run once. The second also had long work give way to short work, and the machine was less busy: in the first ten seconds its p50 was 5 ms, and the first's 51. So this does not say what these changes gave.
The servers now come back, but they still fail most dashboards in the rush. Queries then take more of the cores than the summaries that they wait for.
