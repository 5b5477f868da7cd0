# The whole fleet through gateways

> 40,000 pushers through gateways, when we first held them.

With 40,000 hosts pushing, a summary that was a few seconds late made every query compute its own, which took the cores that would have caught up.
So where a shard has many views, a late step now makes answers older, within their `max_staleness`, and not dearer.
Twelve servers then took 99.9% of the samples and refreshed dashboards with a p99 of 668 ms on 23 cores, which is far from our aims of 25 ms and 12 cores.

Each run is the judge's `fleet.yaml` at full size for two minutes, with `--brief 0.9`, on twelve virtual machines of five cores, with 24 shards and without TLS.
The machines' network is a tunnel, which took up to a core of each. **Each was made once**, and on different machines when they ran side by side.

| run | history | gateways, and connections to each | samples taken | dashboards that failed | p99 of the rest | ack p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1. as it was at an eighth | 1 h | 2 x 1,000 | 59% | 47% | 9.0 s | 19 s |
| 2. each replica computes, and repairs have their own requests; all servers were restarted just before | 10 min | the same | not read | 56% | 15 s | 16 s |
| 3. and small reads wait for the next step, for 20 s at most | 10 min | the same | 70% | not read | not read | not read |
| the same, but each replica computes | 10 min | the same | 91% | 0.2% | 6.8 s | 16 s |
| `50974e4`, beside those two | 10 min | the same | 7% | not read | not read | not read |
| 4. reads wait for as long as `max_staleness` allows | 10 min | 4 x 2,048 | 99.9% | 7 of 24,000, as `incomplete` | **668 ms** | 524 ms |
| the same, but each replica computes | 10 min | the same | all | 7, as `incomplete` | **398 ms** | 401 ms |

In run 4 the servers took 23.4 cores and 4.0 to 4.5 GiB each, or 25.5 cores with each replica computing. The judge's own lag had a p99 of 170 to 190 ms. No checked answer was wrong, and no sample was lost.
Run 1 had 55 answers that were too stale by the judge's clock, which is [fixed](../bugs/fixed/before-0.4/bugs.md).

**Run 4 changed the load as well as the code**, so it does not say how much each gave, and `50974e4` was not run with that load. Outside trials had it at 337 ms and 28 cores, with an ack p99 of 7 s.

## What we found

- **Reads from other servers shared a queue with repairs.** Three requests of 64 questions each were answered in turn, so one repair held up 63 reads. A question that needs work is now sent back, and comes again alone.
- **Queries took over from the background too soon.** They waited 20 s for a step, and at this size it takes nearly that: a late host is waited for until it is absent, and 28,000 views are then computed and copied. In the profile of a collapse, queries' own computing was half of a server and the background 6%.
- **Looking for work cost more than the work.** Every 100 ms each shard went through all its views, which took up to 0.7 of a core on a server. It now rests eight times as long as it looked.
- **Our own test throttled the pushes.** With 2,000 connections and acks of half a second, the judge could send 4,000 pushes a second of the 6,667 that were due. All were then late, and each late one is a repair. We took that for a fault of the servers for three runs.
  It is one too: acks should not take that long, and hosts were declared absent for a delay that we had caused.

[prefetching.md](../decisions/queries/prefetching.md) has what came next.
