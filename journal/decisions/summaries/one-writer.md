# One writer for each summary, and repairs in rounds

> Current. One replica computes each summary and repairs in rounds, but readers no longer wait for those: they [mend](mending.md).

Summaries were [a cache](summaries-as-a-cache.md) that anybody could fill. So whatever made them late made all three replicas, and then every reader, compute them, which kept them late.
Now one replica of a shard computes its summaries and streams them to the other two. It repairs late samples in rounds, for all views at once. A reader only waits, for at most 2 s. [That wait, and the order of work, have changed since](../queries/reads-in-a-rush.md).

[The package's comment](../../../internal/storage/slabs/doc.go) has the mechanism.

## The problem

Six servers on five cores, with an eighth of the fleet, were killed for two minutes. On `58391f9b`, 99% of dashboards still failed 200 s after the restart. Profiles showed two loops.

1. **Late summaries multiplied the work of making them.** After 8 s the replicas that copy began to compute too. Then each read computed its own steps, loading samples for one view where the background shares them among all.
   At a quarter of the fleet on three servers, the replica that should compute loaded 1.4 million samples a second, the other two 3.0, and reads 7.4. Stopping the replicas alone did not help. Stopping the reads too ended it within 20 s.
2. **Late samples made reads dear, and reads starved ingest.** Each refresh repaired its views for every host that had sent something since the last. Reads that repaired took 1.7 of 4.7 cores, and applying the log 0.3.
   With the queries closed, the backlog drained at 3.1 times the live rate. With them open it did not drain.

## What we weighed

| question | options | choice |
| --- | --- | --- |
| When is a late sample acknowledged? | After its repair; or as before, once every lease holder has it | As before. A late scrape costs two evaluations for each step since, so a sender that waits for that gets later still |
| How does a query find a cut at which the summaries hold? | Retry at the newest position; or cut at a position that a round has finished | The second. Under a backlog the newest position is never repaired |
| How does a mirror learn of that position? | In the reply to a failed read; by a long poll; in its feed | The feed. It costs no request, and lets a query wait before it has done any work |
| Where does a query wait? | Holding its panel's results cache; or before it | Before. Otherwise each newcomer trims the cache to a cut that cannot be served yet |
| How do the other replicas get the results? | Each works out what it lacks, and asks, as before; or the writer streams all that it stores | The stream. Working that out cost about as much as computing it. Asking remains, for what a replica missed while it was away |
| How does a round find its views? | Look at every table; or keep each producer's inputs | The second. A look at 28,000 tables, ten times a second, would cost more than the repairs |
| Who computes a view that a query wants before its turn? | The reader; the exact path; the writer | The writer, many views to a job and the cheapest first. The exact path has two slots, and would keep nothing |
| Who computes a query that no plan has? | The reader, as before; or the exact path alone | The reader, inside the exact budget. A second look at weeks depends on it |

None of this can make an answer wrong. A served position is only advice on where to cut: each read still checks every extent against the change log.

## What it costs

- **A query can wait.** In calm that is one round, if one of its producers has just sent a late sample. If the revised steps are within its `max_staleness`, it waits only 200 ms, and then ends before them.
- **Late samples of different shards are no longer seen in the order of their acknowledgements.** A query that waits cuts one shard later than the others. So of two samples that were both sent *while it was under way*, it may have only the second.
  Every sample acknowledged before the query is in it, and its cut repeats. The fault suite had demanded the order across shards, which no document promises, and 49 answers in two runs broke it. It now demands it within each shard.
  Keeping it would need rounds that end at the same moment in all shards.
- **An old cut is no longer repaired backwards.** Replaced steps stay for 10 s. After that `source=auto` reads raw samples, and `source=summary` is refused.
- **A large backfill is not done by its first reader.** That reader takes the exact path meanwhile, and the writer reads the same samples again.

## Who gets the cores

New steps go first, then repairs, then what waiting readers want, on half of a server's cores. Steps that are 2 s late may take all but one. History has only the spare cores, and it is also where a new view finds and binds its producers,
so a new plan does not hold up the others' steps. Only learned views are shed for lack of time, and declared ones that cost far more than their series explain.
Nothing reserves a core for applying the log. It gains only because the others now do less, and yield.

## Measured

The judge ran through a gateway, with the ruler, against six servers with 12 shards. **Each figure is one run, on a machine whose load was between 30 and 160 on 32 cores**, so the pinned cores were shared.
No checked answer was wrong, and no sample or page was lost.

| workload | scale; cores | before | after |
| --- | --- | --- | --- |
| `outage.yaml` | 1/8; 5 | not recovered after 220 s | **recovered in 99 s** |
| its backlog was gone after | | 210 s | 90 s |
| applying the log, of the servers' time in the drain | | 22% | 41% |
| `bad-day.yaml` | 1/8; 5 before, and 1/16; 3 after | 51% of dashboards failed; recovered in 136 s | 27% failed; recovered in 70 s |
| `backlog.yaml` | 1/8; 5 | not drained after 280 s; reads that repaired took 27% of the servers' time | stopped before it showed a rate; 30 s into the drain, rounds took 32%, and applying the log 20% |
| the fault scenario `dashboards`, p99 | | | 169 ms, **over its limit** of 100 |

The outage's "after" is this design alone. The bad day's two runs differ in size, and the second kept its data in memory, so they show only that **a bad day is not solved**.
While its backlog came in, rounds took 23% of the servers' time, and two thirds of dashboards failed. We estimate that nearly each scrape cost a repair of its own.
So the next gain is in having a host's backlog arrive within one round. For a backlog of 15 minutes, three tenths of a round go to decoding and encoding whole blocks, which slabs would end. The parts of this design went in together, and we have not told their shares apart.

## Wrong guesses

- A strict order of classes would have made a calm round wait behind every new step. Brief tasks go first, and repairs keep one core. At first the cores that late steps borrowed counted against that one.
- Go shares a busy core by turns of 10 ms, so a task that yields every millisecond gets a tenth of what one gets that never does. A turn now lasts as long as the task had to stand back. We have not measured that by itself.
- Once readers stopped computing, two old imprecisions became stalls. A replica that had just fetched a checkpoint was sent extents from before it, and stayed unready until the writer next tidied them.
  And samples on both sides of an offset window made its step look stale on the replicas that copy, while the writer had nothing to repair.
- The 2 s first counted only the pauses, and on saturated servers some dashboards took 14 s.
- The simulation drew its summaries' schedule from the same random numbers as its faults, so any change here made every seed another story. They are now apart, and `tools/sim/testdata/skips.zip` keeps the old stories.
  That file is needed because 6 of 300 fresh seeds failed before this change too, on who is named or withheld. Once they pass, only the seeds that tests name need it.

Tables have since become [slabs](slabs.md).
