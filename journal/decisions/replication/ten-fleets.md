# A plan for 400,000 hosts

> Current. A plan for 400,000 hosts, of which nothing is built.

One cluster of Vouch stops at 16 servers and a fixed number of shards, and several of its costs grow with the whole fleet on every server.
For ten times the fleet we would not stretch one cluster, but run one for each region and add up their answers and certificates in a layer above.
The deciding figure is that a server's mirrors take about 10 KB for each host that it does not own, which would be 4 GB on every server. **None of this is built.**

## What grows, from [the measurements at 40,000](../queries/prefetching.md)

| cost on one server | at 40,000 hosts and 12 servers | grows with | at 400,000 and 120, by extrapolation |
| --- | --- | --- | --- |
| saving samples, the log, and computing steps | 0.35 of a core, 700 MB | its own share | the same |
| results caches and prefetching, behind gateways | 0.1 of a core, under 100 MB | its share of expressions, times the shards that each reads | 0.5 of a core |
| tables, and deciding which are due | 0.1 of a core, 200 MB with five minutes of history | **all views**, since a hash puts a depot in every shard | 1 core, 2 GB, with under one host in a table |
| mirrors of rosters | 0.02 of a core, 290 MB | **all hosts** | 0.2 of a core, 3.8 GB |
| leases | 12 ticks a second in each shard | **all servers** | a late sample's ack waits for 120 servers, of which one is always slow |
| building a plan | 130 ms each time | **all queries** | 1.3 s |

Only the first row is fine. So raising the cap of 16 would not help: the cap stands for the other rows.

## What replaces the cap: a cluster for each region

Nine queries in ten name a depot, a host or a region. If a cluster holds one region of up to 50,000 hosts, those queries, their views and their leases stay inside it, and the table above holds as it is.
A gateway or collector belongs to one region, so a producer's region is where it sends, and no label has to be trusted. A host that moves becomes a new producer there and retires here.
A region that is cut off goes on paging for itself.

## What replaces the fixed number of shards

Within a region, sixteen shards suit up to sixteen servers, so the number need not change once it is chosen for the region's eventual size. A small cluster pays for the spare ones: going from 24 to 12 was part of a saving of 9 cores.
If that matters, a shard can be split, since producers are placed by hash: a record in its log fixes the position, both halves start from the checkpoint there and drop the other's producers, and cuts from before name the old shard until they expire.
Summaries are a cache, and would be computed again. A region that outgrows sixteen servers is divided in two.

## How regions' certificates compose

A query over all regions is split into the same parts as now. Each region returns its parts' *states*, not their values, so that sums stay correctly rounded and sketches merge, together with its certificate.
The layer above keeps no roster and holds no lease. Each region has confirmed for itself that it has all that it acknowledged.

| field | of the whole |
| --- | --- |
| `watermark` | The least of the regions'. Later steps are dropped. An instant is asked for with its last few steps, so that one round is enough. |
| `cut`, `plan` | The list of the regions'. |
| `producers` | Counts add up, and lists are merged by name. |
| `withheld` | It cannot be composed from verdicts, as a group may pass in one region and fail in the whole. Each region sends, for each group and span of steps, how many producers are complete and how many missing. Those add up, and the rule is applied once. |
| `error` | It is worked out after the states are merged, as now. |
| `checks` | Each must hold in every region. |

A region that does not answer must never look empty. The layer above keeps each region's last counts for each recurring query, and holds all of those producers as absent. For a query that it has no counts for, it refuses.
A deploy that moves pods between regions would count as an outage, since replacements are paired within one.

**The same exchange would end the mirrors inside a cluster**, with each set of owners in a region's place. We have kept them because a query that is answered from its results cache then needs no network at all,
which is what made dashboards quick. Without mirrors the home would have to be told of each seal and revision of its queries' producers, and hold a lease on that. That is the first thing to build and measure.
