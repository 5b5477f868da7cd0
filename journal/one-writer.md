# One writer for each summary, and repairs in rounds

Summaries were [a cache](summaries-as-a-cache.md) that anybody could fill. So whatever made them late made all three replicas, and then every reader, compute them, which kept them late.
Now one replica of a shard computes its summaries and streams them to the other two. It repairs late samples in rounds, for all views at once. A reader only waits, for at most 2 s.

[The package's comment](../internal/storage/tables/doc.go) has the mechanism.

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
