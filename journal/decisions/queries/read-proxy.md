# One URL for queries

> Replaced in part by [two-libraries](../ingest/two-libraries.md). One URL for queries, through a server's failure.

Grafana has one URL, and a client that asks a frozen server waits for as long as it is frozen.
A gateway now passes queries on, and moves on from a server that is silent, though not from one that is only busy.
With one of three servers frozen for 25 s, the p99 of dashboards over that minute fell from 24.6 s to 12 ms.

## Where the 26 s came from

We suspected that the survivors stalled too, on leases or on reads from peers. They do not. Asked directly, 41% of dashboards were slow, and the fault lasted 42% of the minute:
with 20 panels dealt round three servers, every dashboard has one at the frozen server, and it is answered at the thaw. Through the gateway the slowest dashboard of that minute took 63 ms.
A survivor's lease of 6 s outlasts the log's election, so reads never wait for it. Writes do: acks had a p99 of 0.7 to 1.8 s in these runs, and the slowest took 5.3 s, which is about what a revision waits for the dead server's lease.

## Measured

The judge's `fleet.yaml` at `--scale 0.03` (1,200 hosts), an hour of history, 60 s, and a server away from 15 s to 40 s. Each row is one run, on a shared machine of 32 cores.
No checked answer was wrong, no sample was lost, and no dashboard failed. In six of the runs, the direct one included, one to four evaluations of rules were refused as `incomplete`.

| fault | queries/s | | dashboard p50 / p99 / worst, ms | machine's load |
| --- | --- | --- | --- | --- |
| frozen | 1,282 | asking the servers directly | 2.9 / **24,619** / 25,010 | 22 |
| frozen | 1,282 | through the gateway, at the same time | 2.5 / **12** / 63 | 24 |
| frozen | 162 | | 4.6 / 20 / 30 | 31 |
| killed | 162 | | 4.9 / 19 / 28 | 31 |
| killed | 1,282 | | 2.8 / 18 / 63 | 49 |
| frozen | 641 | six servers, so with reads from peers | 9.3 / 77 / 143 | 80 |
| frozen | 1,282 | warm, as all the rows above | 2.7 / 11 / 63 | 33 |
| frozen | 1,282 | cold, at the same time | 2.7 / 12 / 64 | 33 |
| frozen | 1,282 | cold | 13.6 / **232** / 428 | 76 |
| frozen | 162 | cold, the whole cluster on two cores | 8.2 / 41 / 50 | 53 |
| killed | 4,008 | cold | 3.1 / 26 / 76 | 55 |

The aim is 150 ms, and one run missed it. The judge's own queries left up to 138 ms late in that run, so we blame the machine. One eighth of the fleet, separate machines, and a real server that is cut off or slow have not been measured.

## Does failover land on a cold cache?

Each expression goes to one server, by rendezvous hashing, so a failure sends a third of them to servers that have not kept their points. [Home servers](home-servers.md) had warned that this could be costly,
and we planned to send a share of each expression's queries to its second choice too.

A short run hides the question, because every server warms every declared query once, and forgets it only after ten idle minutes. So the *cold* rows are of a build with that warming taken out.
Side by side they differ by a millisecond: a whole range from summaries is cheap, and the third that moves arrives spread over a refresh interval. Keeping a second copy warm would double the kept points to win that, so it was not built.
Ranges of days, over larger groups, may decide otherwise.

## When to ask a second server

| option | outcome |
| --- | --- |
| after a fixed 100 ms, as our test client did | A freeze costs 100 ms, but every slow query is run twice, and every query once the cluster is busy. Replaced. |
| the same, within a budget of a few percent | Not built. The budget would be spent on the heaviest queries, and be empty when a server froze. |
| **when the server is silent, probes included** | A freeze costs about 60 ms. In the runs above 0.02 to 0.3% of queries were sent twice, the more the busier the machine. |

A server that answers probes can still be slow, with a failing disk or a noisy neighbour. It is passed over if most of its requests take over 100 ms while under a tenth of each other server's do. When several are slow
the load is the cause, and nothing moves. A refusal as `overloaded` is not taken elsewhere either.

## What passing a query on costs

More than we had hoped: 0.38 ms of CPU for each query in the second row, and 9 KB of garbage, most of it `net/http`'s. Replies are read whole, so that a server may die in the middle of one, into buffers that are used again.
Watching the servers takes 0.02 cores, for two minutes after each read.

The profile is mostly system calls and the waking of threads. So commit `12ef2ed`, reverted by the next, has a connection pool of our own that does each exchange on the handler's goroutine, where `net/http` uses two more and we a third.
CPU for each query, in ms, at 4,000 a second with replies of 60 KB, each pair side by side:

| | `net/http` | our pool |
| --- | --- | --- |
| 32 threads, three runs | 0.35, 0.33, 0.23 | 0.32, 0.29, 0.19 |
| `GOMAXPROCS=2` | 0.17 | 0.14 |

We expected it to save half, and it saved a seventh. That does not pay for 150 lines in which a slip gives one client the rest of another's answer. The number of threads seems to matter more, though those runs were not side by side.

### How near the floor that is

The floor is a handler that only reads the body, calls `http.Transport` and writes the reply. The cells are µs of CPU for each query, with replies of 17 KB in bursts of ten, and `GOMAXPROCS=4`.
Each proxy was a process of its own, and the four ran side by side, three times, on a busy machine.

| | 200 a second | 2,000 a second |
| --- | --- | --- |
| the floor | 116, 134, 141 | 112, 117, 118 |
| `httputil.ReverseProxy` | 154, 158, 170 | 134, 139, 143 |
| ours, looking at the servers every 5 ms | 232, 239, 240 | 145, 149, 158 |
| **ours, looking only when a probe can be due** | 182, 187, 187 | 137, 142, 147 |

So a busy gateway is within a quarter of the floor, and a third of its time is system calls. More would take leaving `net/http`.

### The pool, after all

The whole fleet asks 4,000 panels a second, so passing them on had become half of a gateway. The pool is back, now writing its own request line, and the first attempt is made on the client's goroutine. Another takes over only after 20 ms.
The cells are µs of the gateway's CPU for each query, at 4,000 a second in bursts of twenty, with replies of 20 KB on average, in three alternate runs on four cores of a busy machine.

| | |
| --- | --- |
| `http.Transport` | 162, 153, 155 |
| **our pool** | 132, 121, 132 |
| and each reply gathered into one write, where `net/http` makes two | 125, 128, 132 |

So it saves a fifth, or 0.1 cores for the fleet. With TLS on both sides and a real server, it took 188, 161 and 168, against 225, 206 and 193 for version 0.3.
Gathering cost as much in copying as it saved, and was dropped. Against the slip that we feared, a connection is kept only if its reply was read to the end and nobody cancelled it,
and a test abandons replies at random points. Changes, and requests of over 16 KiB, still go by `http.Transport`, which can take a refusal while it is writing.

What is left is mostly system calls and `net/http`'s server. The next step would be one connection to each server that carries a whole dashboard's queries in one write. It was not built.

## A smaller budget for second attempts

It was 100 a second and a tenth of the queries, which for a gateway with 200 a second is 60%. It is now 2 a second and a twentieth, still with 256 at once.
A query that finds it empty used to wait 5 s for a frozen server. It now moves for free after 0.7 s of silence, which is more than any probe is allowed for load.
