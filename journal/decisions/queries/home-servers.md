# Every server answers everything

> Replaced in part by [prefetching](prefetching.md). Every server answering everything, or each expression at one.

When any server may get any query, each of them caches and computes the same results.
We built the alternative, in which a server passes each query to that expression's home server, and did not keep it.
It cut the caches to a sixth, but with one server paused the 99th percentile of a dashboard was 569 ms and not 107.

## The problem

Clients spread their queries over all servers, so each server keeps the points of every expression, and computes each new step
of it for itself. With six servers that is done six times. We set out to try dividing the work by definition.

## The other side

Commit `e5d0a07`, reverted by the next, has `--home-queries`. A server passes each query to its expression's **home**, chosen by
rendezvous hashing among the ready servers, over the hop of [forwarding](forwarding.md). Only the home warms and keeps its points. If the hop
fails, the first server answers. The cells stay with their shards: what is divided is the kept points and the work on them.

## Measured

The judge's `fleet.yaml` at one eighth, six servers, 12 shards, 15 minutes of history and 60 s at each load. Both sides are `2663209` with that
change, and ran in turn. No checked answer was wrong. Each cell lists three runs, in order.

| | every server | home |
| --- | --- | --- |
| cores at 667 queries/s | 4.07, 3.84, 4.54 | 4.16, 3.51, 4.84 |
| cores at 5,340 | 6.61, 6.51, 8.14 | 7.42, 5.81, 9.21 |
| CPU for each added query, ms | 0.54, 0.57, 0.77 | 0.70, 0.49, 0.93 |
| kept points and prepared queries at 667, MiB | 251, 245, 245 | 42, 42, 42 |
| the same at 5,340 | 777, 761, 760 | 136, 130, 130 |
| peak memory of all processes at 5,340, MiB | 6,908, 6,846, 6,344 | 5,613, 6,046, 5,361 |
| written by servers at 5,340, sockets and disk, MB/s | 38, 38, 37 | 62, 61, 59 |
| dashboard p99 at 667, ms | 58, 64, 14 | 22, 127, 8 |
| dashboard p99 at 5,340, ms | 1,475, 4,962, 68 | 138, 2,470, 67 |
| the machine's load average at 5,340, on 32 cores | 164, 130, 41 | 90, 302, 34 |

The machine was shared, and the tails follow its load more than the design. Only the third pair's are worth reading. CPU moves with the
load too: the gateway, whose work never changes, took from 0.20 to 0.39 cores. The one pair in which homes were cheaper had them at a load of 302.

Then one server was paused for 15 s, at 667 queries/s, with clients that also ask another server after 100 ms (`tools/bench/failover`). One run each:

| | every server | home |
| --- | --- | --- |
| dashboard p99 / worst over that minute, ms | 107 / 125 | 569 / 996 |

## Why homes lost

- **We expected them to save CPU, and they cost about a fifth more for each query** in the two pairs that can be compared. Five queries in six are
  served by HTTP twice and copied twice. A new step is evidently cheaper than that. Few are repeated anyway: an expression that is asked once a step has its step computed
  once, wherever it lands.
- **A client cannot get away from a paused server.** Whichever server it turns to sends the query to the same home, until a probe fails after a
  second. Nearly every dashboard of 20 panels has one that lives there. The goal for that minute is 250 ms. Hedging the hop should cure
  this, at the price of computing a whole range afresh in mid-failure; that was not built.

What they win is memory: kept points fall to a sixth, and the whole by about 1 GiB at 5,340 queries/s. That grows with servers times expressions.
If a server's 2 GiB for kept points ever runs out, this is the thing to bring back, and better in a load balancer that hashes the expression, which needs no hop.
