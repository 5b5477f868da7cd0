# The whole fleet, with 400 shapes and TLS

> The whole fleet with 400 shapes and TLS, and what collapsed.

We had shown the whole fleet only with a few shapes of query, without TLS, and with dashboards that opened gently.
We gave `tools/scale` 51,440 expressions in 400 real shapes, a cold opening and an incident, and fixed what collapsed.
The opening now holds in both ways of arriving, but on 30 cores or more, and the incident does not: [docs/scale.md](../../docs/scale.md) has the figures.

## What collapsed

**Ten definitions of 451 took 70% of evaluation.** They used `or`, a many-to-many `and` or `unless`, or `time()`, which had no kernels. With kernels a host's step went from 1,418 to 365 µs.

**Collectors ran their machines out of memory**, at about 7 MiB each with windows of an hour. They now keep a window for each series, and take 4 MiB.
Our rehearsals with collectors at a tenth and a quarter died of this, so the whole fleet was the first size at which they worked.

**40,000 collectors with TLS could not start.** They drifted to servers that did not own their shards. Those relayed 1,800 requests at once, each on a new connection,
spent 29% of their time in handshakes, and ran out of descriptors. Relays and prefetches are now bounded, and a collector hedges to owners first.

**The cold opening collapsed five times**, four with collectors and one through gateways during a backfill. A gradual opening on the same servers failed 14-47% of dashboards.
A gateway took a server's pause of 40 ms for silence, and moved its requests to servers that were cold for them: 41,000 requests became 137,000 hedges and 61,000 retries.
It now allows a busy server longer, and its retries have a budget. On a server, first loads take turns, and are refused after 1.5 s.

We also changed the harness after those failures, so the fixes alone may not explain the recovery. It now keeps at most 4,096 queries in flight on a machine, and counts as failed one that waits a second for its turn.

In those collapses the audit reported scrapes that were never delivered, on thousands of hosts. The hosts' machines were starved, and the scrapes had timed out:
12 of 12 such hosts that we looked at had `up` at 0, and none of 3 others. No acknowledged sample was found missing.

## What we would try next

In a profile of a server through gateways, advancing summaries takes 23%, collecting garbage 12%, and queries 12%. So the cost is mostly in the background, and the rush finds little to spare.
We would look at that and at the 200 MiB/s of writes first, then at fewer and larger servers, and at serving the last certified answer while a backlog is repaired.
