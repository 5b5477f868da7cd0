# Reads in a rush

> Current. A results cache for exact answers, and how long a query may wait.

## The problem

In the first minute of the judge's bad day, twice as many dashboards are open, and many of the new ones are in no plan. Each viewer evaluated each such panel from raw samples, whole, at every refresh.
A quarter of the cores did that, the others were idle, and 388 dashboards failed. Later a server dies while the backlog drains, and queries were refused after waiting 2 s for repairs.

## What we changed

| question | options | choice |
| --- | --- | --- |
| How do viewers share an exact answer? | A cache of whole replies; or the results cache that summaries have | The second. It has one lock for a panel's viewers, and its points end by the same revisions. A learned panel keeps its points, so it needs no history in its views |
| What of queries that never recur? | Cache from the second request; or from the first, within a share | From the first, since all viewers come at once. They get 1/32 of the cache between sweeps, for 65 s |
| How many exact queries run? | More slots; or more only while cores are idle | The second: all cores but one |
| How long does a query wait? | 2 s; its whole timeout; or long only while few others wait | The last. Up to 10 s for repairs. With over 256 queries present, every wait ends at 2 s, and over 768 no new exact query is taken |
| Who computes a dead server's summaries? | By the shard's number among the living; or each other owner in turn | The second. With 12 shards on 6 servers, the first gave all six shards of a group to one survivor |
| What goes first, steps or repairs? | Steps; or repairs until steps are 6 s late | Repairs. An answer can end a step early, but cannot do without a repair |

Cached points no longer store their times, which took a point from about 39 bytes to 25. A retry keeps its cut, since a replica that was just behind that one would be behind a newer one too. Nothing is prefetched under a backlog.

We did not build threads of low priority, since one that is descheduled holds up the collector of garbage for all. Nor do we hold back acks until their samples are repaired: rounds would be smaller, and cost about eight times as much in all.

## Numbers

`bad-day.yaml` at a quarter of the fleet on six servers, with the ruler. Each is one run, on 32 cores that other work shared, and other changes came in between. So they show directions, and no more.

| build | machine's load | the rush | the drain, with a dead server |
| --- | --- | --- | --- |
| before | 40 to 100 | 388 dashboards failed | 1,055 failed; recovered in 41 s |
| exact results cached, idle slots | 40 to 100 | 29 failed; p99 of open ones 324 ms, of all 22 s | not run |
| and waits of any length | 100 | **open dashboards stalled for 12 s** | |
| and the limits for a crowd | 70 | none failed; p99 of open ones 520 ms, of all 3.3 s | **72% of open dashboards failed or were slow; not recovered in 60 s** |
| and the last two choices above | 145 | 768 failed, on 7 to 9 cores | **nearly all failed, on 8 cores** |
| the same, with cheaper applying | 50 to 60 | 155 failed; p99 of open ones 551 ms | **519 failed; 13% of open ones failed or were slow in the worst minute; recovered in 60 s** |

Long waits were a wrong guess: those that waited held all of a client's connections, so panels that were ready could not be asked.

**The drain was not solved** until [repairs were ordered](../summaries/ordered-repairs.md). An answer must have every acknowledged sample, so a query on a late producer waits for the round under way and for the next. Short of cores, that is over 2 s.
In the last run no round took over 1.5 s, yet 5,200 queries were refused for that wait, in bursts. Sending raw samples to other servers took a tenth of the servers' time. No answer was wrong.
The last two runs had a build that logged slow rounds and queries.

## A panel in calm

On the whole fleet, 4,000 panels a second took 0.66 cores in the servers' handler, or 165 µs each, in one profile of 20 s. The rosters took 15% of that, coverage 11%, reading and merging the views 13%, and copying the points 5%. The results caches held 53 MB a server.
No part stands out, and all of it is 7% of the servers' work.

## A flood got worse

The scenario `query-flood` missed its limit of 100 ms. In two pairs of runs side by side, at loads of 35 to 60, summary answers had a p99 of 157 and 200 ms before these and other changes, and of 3.1 and 1.3 s after. The build with 1.3 s logged every refusal.
Two further runs after them had 170 ms and 3.0 s. The flood's rate follows the speed of one query, so it differs between runs and builds. Letting new queries wait beyond a crowd's 2 s did not help.

The cause was the limit of 768. It kept the exact queue too short for the budget to refuse anything, and only the budget's refusals turned on the screen that spares parsing. So all 4,200 texts a second were parsed, and then refused.
A refusal for a full server now turns the screen on too. These are p99s in ms, on ten cores at loads of 2 to 24:

| build | runs |
| --- | --- |
| `d8b5a065` | 6 |
| with the fault | 84, 41 |
| with no idle slots for new queries, a wrong guess | 478, and 546 under a profiler |
| with the screen | 9, 6, 19 |

`dashboards` then had 121 ms in one run, and so still misses its limit.
