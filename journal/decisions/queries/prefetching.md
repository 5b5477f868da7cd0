# Twelve servers, and no dashboard waits for more than one

> Current. Twelve servers, of which a dashboard waits for only one.

On twelve servers every panel asked three others for its newest step, so a dashboard waited for the slowest of sixty calls, and those calls took a quarter of the cores.
Now a gateway sends each expression to one server, and that server fetches the new step of all its recurring queries ahead of their clients, many to a request.
With the whole fleet that took the servers from 20.3 cores to between 13.4 and 14.6, and the share of queries that took them over 4 ms from 23% to about 2%.

[The file's comment](../../../internal/query/prefetch.go) has the mechanism. This entry also has the other changes of the same day, since each was measured on top of the last.

## Measured

Each row is the judge at full size for 100 s, on the same twelve virtual machines of five cores, with four gateways, `--brief 0.98`, three minutes of history and no TLS.
Cores are those of the server processes over 45 s. **Each row is one run.** No checked answer was wrong, and no acknowledged sample was lost.

| `fleet.yaml` | queries go to | cores | dashboard p50 / p99, ms | the judge's own lag, p99 | ack p50 / p99, ms | cores that the hypervisor took away |
| --- | --- | --- | --- | --- | --- | --- |
| 1. `bfccb0c`, 24 shards, 4,800 connections for pushes | servers | 29.8 | 20 / 1,030 | 197 | 5,470 / 12,400 | 0.9 |
| 2. the same with 12 shards, and 10,000 connections | servers | 21.1 | 22 / 296 | 79 | 54 / 343 | 3.6 |
| 3. gateways send each batch to an owner of its shard | gateways | 20.3 | 12 / 94 | 36 | 33 / 85 | 1.2 |
| 4. prefetching, and warming only a server's own queries | gateways | **13.9** | 6.5 / **63** | 19 | 30 / 75 | 0.7 |
| 5. the plan changes less often, and revised steps are prefetched | gateways | 14.6 | 8.9 / 123 | 39 | 32 / 147 | 2.7 |
| 6. revised steps are left to clients again, and the changes for an incident below | gateways | 13.6 | 10 / 212 | 107 | 43 / 1,341 | 1.1 |
| 7. `f67444a`: gateways learn the shards' owners at once | gateways | **13.4** | 8.8 / 172 | 56 | 32 / 110 | 1.8 |

**So the p99 of the new design was 63, 123, 212 and 172 ms in four runs, against an aim of 25.** It follows the judge's own lag, at about three times that lag in rows 4, 5 and 7, and these runs cannot say how much of it is ours.
Inside the servers, 0.17% of queries took over 16 ms in rows 4 and 5, and 0.09% in row 7. The fullest server had 3.3 GiB in row 4 and 2.8 GiB in row 7.

Row 5 tried prefetching a query again when a late sample had revised one of its steps (`5a20ecc`). Looking for revisions cost 2 to 4% of a server and saved less, so `6234430` removed it.
Row 6 found a bug: a gateway that started together with its servers had no list of owners for one to three minutes, so it sent everything through one server, and 108 queries were refused as stale.
Our first fix asked for the list every 5 s after any failure. `TestAFleetDoesNotStampede` caught that: in an outage, those requests came to 2.4 times the steady load, against a limit of 0.6.
Now only a cluster that says that it is starting is asked again soon, and the worst of 80 runs was 0.4.
A collapsed server also spent 3 to 8% of its CPU in wording refusals, each of which took the log's lock for every stream. They now share one look for 20 ms. We did not measure that change by itself.
Transparent huge pages gained nothing (2.56 cores against 2.565).

## A richer day, and an incident

These are single runs on the same machines, through gateways. In none was a checked answer wrong or an acknowledged sample lost.

| workload | cores | fullest server | what happened |
| --- | --- | --- | --- |
| `rich.yaml`, which collapsed `50974e4` | 25.8 | 4.9 GiB | It held. The p99 was 147 ms with the judge 58 ms behind, the p99 of acks was 139 ms, and the plan took 92 s to be ready. |
| `incident.yaml`, first run | 42.6 | 7.2 GiB | **About 40% of dashboards failed** for a reason other than absent hosts. |
| `incident.yaml`, after `71e0096` | 30.7 | 5.0 GiB | **About 24% still failed**, with a p50 of 50 ms and a p99 of 22 s. The plan was ready in 28 s, against 199. |

The first incident showed three faults that an eighth of the fleet had hidden. The plan was rebuilt 225 times in 45 s. Each new view read through every producer of the shard to find its own, and now uses an index.
And the viewers of a panel queued behind one whose query was failing, each to fail in turn.

In the second, most failures were queries that the judge did not send because too many were in flight. The two gateway machines were 96% busy and so was the one judge, so the run does not measure the servers alone.
But the servers are at fault too: while the dark region's backlog returns, a viewer waits for the repair of every step that it revises. **The whole fleet's incident is not solved.**
The next thing to try is to serve a popular panel from its last certified answer, whose certificate names the returning hosts as absent, while one repair runs. That needs a change to the promise that an acknowledged sample is in every later answer, or else a later acknowledgement.

## What each change is for

- **One shard for each server, not two.** A view has a table in every shard, and a depot had four hosts in each of 24. Deciding which tables were due took 13% of a server in row 1, and computing them on time only 11%.
- **A gateway has a route to each set of owners.** It used to send everything to one server, which passed it on, so each request waited for the slowest of all shards.
  In row 1 that took 0.4 s, the judge ran out of connections, every push was late, and late pushes made acks slower still. That state lasted once a backfill had begun it.
- **Prefetching** turns 16,000 calls from each server in each step into about a thousand. It asks the query just as its last client did, so there is no second way to an answer that would need its own proof. Instant queries now have a results cache for it to fill.
- **Under a large plan a client leaves the newest step to the prefetcher**, and gets the step before, as it would have a moment earlier. Otherwise the clients of the first seconds would all fetch it themselves. The watermark's age had a p99 of 20.3 s, against 19.7 before.
- **A large plan takes in learned queries a few times a minute.** Eight one-off queries a second were enough for some to recur, and each made a new plan of 28,000 views on every server, every 1.4 s.
  When 64 or more are waiting, as in an incident, the pause is an eighth as long.
- **A gateway collects its garbage less often**, since its live heap is small and it allocates for every sample.

## What we weighed

| design | why or why not |
| --- | --- |
| Every server gets every view's merged newest steps | It would help clients that ask the servers directly too. But each server would hold and receive more as the fleet grows. Not built. |
| A server passes a query to its expression's home | [Built before](home-servers.md), and it cost a fifth more for each query. A gateway makes that hop anyway, and knows how to avoid a frozen server. |
| A cheaper protocol than HTTP between servers | We estimate half of the calls' cost, and none of the waiting. Not built. |
| **Prefetch at the home that the gateway chooses** | Chosen. A client that asks the servers in turn gains only on its most popular panels, and is otherwise served as before. We did not measure such a client with prefetching on. |

## What is still the whole fleet's

Every server mirrors every roster. That took 290 MB of a live heap of 1,340 MB, and 1 to 2% of its CPU. [ten-fleets.md](../replication/ten-fleets.md) says what would replace it.
