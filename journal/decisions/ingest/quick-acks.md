# Quick acks for senders that wait

> Current. The pushes of a Prometheus's queues leave all gateways on one beat of 12 ms, and do not wait for a server's group commit. The aim of a 12 ms ack is missed.

## The problem

At full size an ack took 107 ms at the median, where two round trips and a sync take 6. A push has batches for every server, and takes as long as the last of them.

| it waited for | before | now |
| --- | --- | --- |
| its gateway's eight routes | each a timer of its own, of up to 42 ms, so the last was nearly a whole period away | one beat of the wall clock for all routes and gateways: 12 ms, or 6 for a backlog |
| each server's [group commit](beat.md) | up to 20 ms, for the unluckiest of eight | 1 ms, in which the other gateways' requests come |
| the disk of the server that took it | always | [not if the other two have synced](../../bugs/fixed/replication/one-slow-disk-slows-acks.md) |
| if it was late, the feeds' beat | 3 ms for each mirror | 1 ms for each |

Those timers were there to save requests, records and syncs, and still do for senders that lose nothing by waiting. So a push is *eager* only if it has several hosts, or is over 6 s old.
The gateway says so in its request, which older servers ignore. A collector on a host never does, and keeps the 20 ms.

## Method

`tools/bench/queues` makes the whole fleet's 750 pushes a second, of 15 samples each, so that nearly all the work is what batching saves. Eight servers with 16 shards, two gateways and the load shared five cores,
behind a tunnel that delays each packet by 1 ms. Two chores of a server's first minute were built out. The cores were 70 to 90% busy, and all processes wake on the same beat, so **the times are too long**.
Other work on the machine moved the cores by a tenth between runs.

| three alternate runs | before | now |
| --- | --- | --- |
| ack, median, ms | 57, 59, 58 | 20, 24, 22 |
| p99 | 79, 81, 77 | 53, 53, 46 |
| servers' cores | 2.45, 2.53, 2.55 | 2.68, 3.02, 2.86 |
| gateways' cores | 0.54, 0.58, 0.59 | 0.58, 0.63, 0.62 |
| packets a second | 10,400 | 14,700 |
| syncs a second on a server | 181 | 226 |

**So it costs about 0.4 cores in all, and two fifths more packets,** of a cluster that takes 16 cores in calm. The steps on the way, one run each:

| | median, ms | servers' cores | packets | syncs |
| --- | --- | --- | --- | --- |
| before | 55 | 2.17 | 10,500 | 183 |
| a beat of 8 ms, and no group commit | 22, 24 | 3.12, 3.15 | 23,600 | 400 |
| a leader's own write waits for the next message; a commit travels with the next entry | 17 | 2.87 | 19,800 | 342 |

A gateway also no longer has a goroutine for each route of a push, which was a fifth of its profile here. That was not timed by itself, nor were the feeds or the eager history.

## At full size

The calm of the bad day, on separate machines. Each is one run, on other machines and with others' changes too. Hosts took 3 or 4 of the servers' 64 cores.

| | before | a beat of 8 ms, and nothing else | now |
| --- | --- | --- | --- |
| ack, median, ms | 107, in another run | 31 | 41 |
| a server's mean submit, ms | 16 to 23 | 8 to 12 | 7 to 17 |
| requests a second to a server | 50 | 235 | 160 |
| cores for taking batches, the log's writes and its messages | 1.4 | 2.4 | 2.3 |

**There it costs about 0.9 cores,** and the savings in the log hardly show. Loading the history took 123 to 152 s with or without eager history, so no gain is known for that.

## What we weighed

| option | |
| --- | --- |
| No timers, and one request in flight on each route | It was the first idea. A round would take 6 ms, or 2 on a near network, and the routes drift apart. That is twice to six times the requests, each of which costs about 0.2 ms at either end. Not built |
| A beat of 4 ms | On three servers it was **slower** than 8: 19 ms against 16, on 1.82 cores against 1.35. A writer has one append under way, and that outlasts the beat |
| A beat of 8 ms | One run at full size, before the savings in the log: medians of 35 to 60 ms, with about 1.1 cores more in the log and the scheduler, and 2.7 in the machines' tunnels. We took 12 for its fewer packets, as the aim was out of reach either way |
| Several appends under way | A record must not overtake one that may yet land, and each gateway would have records of its own. Not built |
| Ask for [promises](../replication/promises.md) at once | One named host would then have every query wait for a mirror. Not built |

## What stands in the way

- **The floor is about 10 ms and not 6,** before any batching. A sender has its own round trip to the gateway, and decoding and applying take about 1 ms each.
- **The slowest of eight.** In that run at full size a server's mean submit was 8 to 14 ms, where it had been 16 to 27, and the median ack was still four times that. The judge's machine lost 3 of its 8 cores to its host meanwhile, so part of it is not ours. We did not find out how much.
- **Gateways whose clocks are a few milliseconds apart** do not share records. Each then waits for the other's append, at worst.
- **A drain is bound by the gateways' cores,** and not by these waits. In the bad day's, they had under one idle core each, and their tunnels dropped packets.
