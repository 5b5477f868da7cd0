# The versions, measured against one another

> The versions, measured against one another.

## The new roster, alerts and recording rules against 0.3

`bedcfba5` was alternated with `58391f9b` on 32 quiet cores: `fleet.yaml --scale 0.125 --history 6m --duration 90s`, three servers. All 500 checked answers of each run were right.

| | `58391f9b` | `bedcfba5` |
| --- | --- | --- |
| cores | 2.32, 2.36, 2.20 | 2.24, 2.27, 2.42 |
| peak memory, MiB | 3,205, 3,167, 3,238 | **3,418, 3,447, 3,450** |
| dashboard p99 in the worst minute, ms | 13.2, 14.1, 13.9 | 13.9, 13.4, 14.2 |
| watermark age p99, s | 19.2, 19.2, 18.8 | **19.5, 21.1, 20.3** |
| ack p99, ms | 55.2, 54.1, 54.9 | 54.9, 55.7, 56.2 |

Cores and latency are level. Memory is up by 8%, and we did not find out which change costs that. The workload has one sender for each host, and no loaded rules.

## Version 0.3 against 0.2

Version 0.3 only fixes bugs. `b68397bc`, which differs from it by two small changes to the roster, was alternated with `e4d012a` on 32 cores that ran nothing else. Each cell has all three runs.

| `fleet.yaml` at an eighth | `e4d012a` | `b68397bc` | ratio of medians |
| --- | --- | --- | --- |
| cores | 1.77, 2.00, 2.02 | 2.44, 2.20, 2.40 | **1.20** |
| peak memory, MiB | 3,630, 3,670, 3,677 | 3,837, 3,848, 3,877 | 1.05 |
| dashboard p50, ms | 3.3, 3.5, 3.6 | 4.4, 4.1, 4.5 | **1.26** |
| dashboard p99, ms | 14.5, 13.9, 15.5 | 18.6, 14.8, 16.5 | 1.14 |
| ack p99, ms | 58.3, 61.0, 61.4 | 60.8, 59.9, 60.0 | 0.98 |
| queries refused as `incomplete`, with a depot cut off | 152, 153, 156 | 155, 154, 154 | 1.01 |

An earlier build, `7b1ab70`, had 0.96 of the cores. We have not measured which later fix costs the rest, but each query now [waits for a peer](../bugs/fixed/clocks/a-pause-of-both-clocks-outstayed-the-lease.md).
This workload has no scraping collectors, pairs, look-ups or faults of servers, which is where most of the fixes cost something. Those costs are in [their entries](../bugs), and few were measured.

## Version 0.2 against 0.1

`78dd8a2` was alternated with `50974e4` on a machine that ran nothing else, with our processes held to 8 cores. Each cell has all three runs.

| `fleet.yaml` at an eighth | `50974e4` | `78dd8a2` | ratio of medians | aim |
| --- | --- | --- | --- | --- |
| cores | 3.06, 3.16, 3.12 | 1.84, 1.74, 1.82 | 0.58 | 0.6 |
| peak memory, MiB | 6,887, 6,698, 7,417 | 3,814, 3,646, 3,787 | **0.55** | 0.5 |
| dashboard p99, ms | 18.7, 15.5, 16.0 | 14.4, 15.2, 14.6 | 0.91 | 1 |
| ack p99, ms | 92, 110, 146 | 61, 62, 60 | 0.55 | 1 |
| the slowest ack, ms | 158, 179, 262 | 532, 506, 629 | 3.0 | |
| one-off queries, p99, ms | 26, 23, 23 | 39, 38, 38 | 1.6 | |
| until the plan is backfilled, s | 61, 60, 53 | 11, 8, 8 | 0.14 | |

**The aim for memory is missed.** `08bab95`, which left less room for garbage, had 0.41 of the memory, but 0.65 of the cores and 1.13 times the p99.

These are all whole runs of `incident.yaml` at an eighth since `d6fdaa8`. Every sample was taken, and no dashboard failed but as `incomplete`.

| p99, ms | all dashboards | those open before | rules | acks |
| --- | --- | --- | --- | --- |
| `50974e4`, as measured from outside, with 44% failing | 10,000 | up to 10,000 | 1,500 | 69,000 |
| aim | 500 | 50 | 50 | 250 |
| one machine, with 8 cores for our processes and others for the judge | 54, 51 | 22, 22 | 9, 9 | 83, 81 |
| three virtual machines of 3 cores, and a fourth for the gateway and the judge | 167, 216, 296, 330 | 44, **87, 80, 70** | 14, 41, 16, 28 | 91, 109, 106, 114 |
| one virtual machine of 8 cores, shared with the judge | 172, 186, 249, 357, **964, 1,532, 3,004, 4,470** | **59 to 1,597** | 16 to 38, **86, 191** | 112 to 207 |

**There is little slack.** In the last row, the host also took away 0.2 to 1 cores on average, and the judge had the higher priority. In a shorter run there, 0.4% of the dashboards failed.
A returning host's first push waits for 11 to 25 s. The judge was a copy that also reports the dashboards open before as one figure. [The journal](../decisions/queries/incident.md) says how we got here.

With a server killed and one frozen in `fleet.yaml`, the dashboard p99 through a gateway was 30, 38 and 38 ms over the two minutes, and none failed but as `incomplete`. The aim is 150 ms. The ack p99 was 130, 183 and 297 ms.

The rest was measured on version 0.1. Its comparisons with Prometheus and with the baseline were **alternated on a machine that ran nothing else** (the quiet machine), and each cell has all three runs.

## Against the baseline, and under more load

Three servers, `86b719d` and `926138b`, the last commit measured, in turn with Prometheus. Stages were 45 s, so the depot's return falls outside the first, which may flatter the tails of all three.

| queries/s | | cores | peak RSS, GiB | dashboard p99, ms | ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| 668 | Prometheus | 10.64, 9.74, 9.50 | 5.9, 5.5, 6.1 | 14.7, 13.5, 12.7 | 9, 9, 8 |
| | baseline | 6.10, 6.09, 6.03 | 19.9, 19.7, 20.1 | 17.1, 24.8, 19.1 | 84, 95, 97 |
| | now | 3.22, 3.37, 3.32 | 6.5, 7.2, 7.1 | 16.0, 12.6, 12.4 | 51, 65, 54 |
| 5,342 | baseline | 9.49, 9.23, 9.26 | 22.8, 21.9, 21.6 | 24.0, 25.9, 24.9 | 187, 125, 111 |
| | now | 5.63, 5.96, 5.59 | 7.7, 7.8, 7.6 | 14.3, 15.1, 14.3 | 52, 54, 53 |

No range of ours overlaps the baseline's. Against Prometheus's medians we use 0.34 of the CPU and 1.20 of the memory, and **the p99 is 0.93, still a miss**.
Memory is up from 4.6 GiB, to leave [room for garbage](../decisions/queries/bursts.md). At least 99.94% of recurring answers came from summaries at 668 queries a second, and the watermark was at most 22 s old at p99.

Each added query costs **0.52, 0.55 and 0.49 ms** of CPU, so the aim of 0.5 is narrowly missed. The baseline's costs 0.67 to 0.73, and at `18a8a3b` it was 0.59 to 0.63.
That includes summarizing for the expressions that come with the added dashboards.

## Two hours with churn, on version 0.1

The run of two full hours is older, and was made before there was such a flag. It had three servers at `d3806ee`, once, at `--scale 0.03` (1,200 hosts). Pods were replaced every 20 minutes, and series forgotten after 85 (`--max-late 70m --retire-after 70m`).
With the defaults they are kept for a day, and memory would take that long to level off. The servers and the judge had three cores between them, on a busy machine with one disk.

| quarter of an hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| peak RSS, MiB | 1,912 | 1,982 | 2,265 | 2,349 | 2,368 | 2,455 | 2,399 | 2,444 |
| cores | 1.16 | 1.22 | 1.18 | 1.23 | 1.21 | 1.13 | 1.08 | 1.16 |
| dashboard p99, ms | 28 | 32 | 37 | 45 | 54 | 155 | 38 | 38 |
| ack p99, ms | 117 | 168 | 2,214 | 505 | 422 | 1,019 | 177 | 225 |

All 960 answers that were checked, 120 in each quarter, were right, and the audit found nothing lost or doubled. Once the history was in, a server's log stayed at 50 MB or less.
In the third quarter other work stalled the disk, and in the sixth it shared the three cores.

**Memory takes a step, and then still grows by about 1% a quarter.** One server's heap was profiled in each quarter.

- The step comes when series begin to be forgotten. A producer's whole catalog is then kept for the 15 minutes that a cut lives, and its tasks list the forgotten names that the plan still reads.
- The raw store keeps the name of every series within the retention, 15 days, and gained 1.8% more series each quarter. Labels went from 43.5 to 46.5 MB in the second hour. This part levels off only with the retention.
- Producers' catalogs went from 24 to 34 MB in that hour. From reading, the likely holder is each query's cache in `coverage`, which is emptied only once it has twice as many catalogs as producers. **That bound was not seen to be reached.**

**Cores stayed level.** One cost did begin with the forgetting: each change of the plan bound such producers anew, which took binding from 1% of a server to 5 to 9%. `926138b` changes that, and has had no long run.

**Whether merging segments shows in the p99 is not settled.** It took at most 2% of a server's CPU in any profile. The store shrank visibly in the even quarters, whose p99s are no worse than their neighbours'
but for the sixth. A stall of a few seconds would not show in a quarter's p99, however.

An earlier run, at `eba5d5f` and the reference workload's scale, rose from 3.3 cores to 5.6, and from 5,645 MiB to 8,079, with p99s of 22 to 105 ms. Its cores rose in the third quarter, as the binding did here. But that cost is too small
for it, and the machine's load average reached 310, so we suspect the machine.

## Where the CPU goes

One server of three, from a 20 s profile of the earlier two-hour run that came to 1.0 cores. The gateway takes another 0.35, most of it for 833 HTTP requests a second.

| | cores |
| --- | --- |
| evaluating pushers' partials, of which reading their samples is 0.16 | 0.45 |
| the log | 0.14 |
| garbage collection | 0.14 |
| answering 222 queries a second | 0.07 |
| admitting and saving samples | 0.05 |
| the rest: scheduling, checkpoints, packing | 0.17 |

The floor is saving the samples and copying out the replies: the log, admission, the gateway and about half of the answering. That is 1.0 cores for
three servers, so the 3.3 measured are about three times the floor. Most of the difference is that three servers each evaluate every pusher.
[Doing that once, in the gateway](../decisions/summaries/summarizing-pushes.md) saved nothing; [home servers](../decisions/queries/home-servers.md) and [placement by depot](../decisions/replication/placement.md) were tried too.

An added query, from one server's profile at 5,342 queries a second less that at 668, at `e8bc0e3`. The difference came to 0.55 ms.
Since then, a backfill skips the producers that cannot feed it.

| | ms |
| --- | --- |
| changes of the plan, as the views of one-off queries are learned and backfilled | 0.14 |
| answering | 0.12 |
| HTTP and its system calls | 0.12 |
| garbage collection | 0.08 |
| scheduling, and the rest | 0.09 |

## Floods and attacks, before 0.4

**The floods of queries keep that limit on a quiet machine.** On `9db10ea0`, with ten cores each and a load average under 12, `query-flood` passed ten runs of ten, with a p99 of 14 to 47 ms, and so did `alerts-flood`, with 12 to 39.
On a busy machine they have little margin: `52cfaad` had up to 103 ms there, and failed one run of twenty, [for a cause that is fixed](../bugs/fixed/queries/copying-a-large-result-stalled-the-others.md).

`rollout` once failed, with 107 to 326 ms, because every read waited for a first turn behind each new heavy read. Reads of up to 10,000 samples now take no turn, and it had 20 ms on each of three machines.

**An attack slows others a little.** Under `tools/hostile`, no honest request failed, but the p99 of acks rose from 6 ms to 50, and that of a dashboard from 6 to 68. [Later runs](../decisions/queries/request-budget.md#the-runs-for-030) missed the limit for acks twice on an overloaded machine, and the last, on a calmer one, passed.
[The journal](../decisions/queries/request-budget.md#keeping-acks-fast-under-attack) has the earlier runs.
