# The figures that the manual gave before 0.4

> The peers, long histories and separate machines, on older builds.

These runs are of older builds. [The manual](../../docs/performance.md) has the current ones.

The reference workload is one eighth of the fleet on one 32-core machine: the judge's `fleet.yaml --scale 0.125`, with 5,000 pushing hosts,
187,500 samples/s, 667 queries/s, an hour of history, stragglers, and a depot cut off. Every process of ours is counted. In no run
below did Vouch give a wrong answer, or lose or double a sample. [scale.md](../../docs/scale.md) has the runs on separate machines, with a collector for each host.

    tools/bench/run fleet.yaml prometheus=PROMETHEUS vouch=bin/vouch,1 vouch=bin/vouch,3 -- --scale 0.125

## The reference workload

Three servers and a gateway at `bedcfba5`, on 32 cores of an AMD EPYC that ran nothing else. Each cell has all three runs. The runs are short, with 6 minutes of history, and an hour of history takes more memory.

    tools/bench/run fleet.yaml vouch=bin/vouch,3 -- --scale 0.125 --history 6m --duration 90s

| | |
| --- | --- |
| cores | 2.24, 2.27, 2.42 |
| peak memory, MiB | 3,418, 3,447, 3,450 |
| dashboard p50, ms | 3.8, 3.9, 4.1 |
| dashboard p99 in the worst minute, ms | 13.9, 13.4, 14.2 |
| ack p99, ms | 55, 56, 56 |

Each host pushes one whole scrape at a time here. A real Prometheus splits each scrape over its queues, which costs much more, and so does a pair.

*The quiet machine* is one that ran nothing else. [The journal](past-runs.md) compares the versions.

## Against Prometheus with a recording rule for each expression

Prometheus 3.16.0 and commit `46154a6`. **Prometheus had no `rule_query_offset` in the runs on this page, so its partial answers flatter us.** With an offset of 15 s, its rules also see
the samples that are up to 15 s late, and its graphs are that much older. `tools/bench/run` sets that offset.

| | Prometheus, one unsynced copy | Vouch, one server | Vouch, three servers |
| --- | --- | --- | --- |
| cores | 10.50, 10.17, 10.55 | 1.39, 1.45, 1.40 | 3.27, 3.50, 3.45 |
| peak RSS, MiB | 5,917, 5,977, 5,733 | 1,696, 1,650, 1,671 | 4,886, 4,981, 5,014 |
| dashboard p50, ms | 3.4, 3.3, 3.6 | 3.3, 3.4, 3.3 | 3.3, 3.4, 3.4 |
| dashboard p99 | 15.0, 14.9, 17.0 | 13.9, 11.6, 13.0 | 16.4, 16.0, 13.1 |
| the slowest dashboard | 48, 32, 74 | 40, 44, 48 | 54, 49, 36 |
| one-off queries, p50 | 10.3, 11.0, 10.0 | 6.3, 6.1, 6.1 | 5.6, 6.8, 6.4 |
| one-off queries, p99 | 96, 94, 78 | 25, 32, 32 | 27, 22, 25 |
| push ack p99, revisions included | 11, 11, 13 | 71, 81, 80 | 84, 85, 96 |
| watermark age p99, s | | 20, 19, 19 | 19, 20, 19 |
| recurring answers from summaries | | 99.95% or more | 99.95% or more |
| right, of 60 answers at random | 33, 23, 38 | all | all |
| seconds to take in the hour of history | 77, 69, 77 | 74, 65, 68 | 87, 90, 92 |

| medians, against Prometheus's | one server | aim | three servers | aim |
| --- | --- | --- | --- | --- |
| CPU | 0.13 | 0.4 | 0.33 | 0.75 |
| memory | 0.28 | 0.8 | 0.84 | 2 |
| dashboard p99 | **0.87** | 0.5 | **1.07** | 0.5 |

**The p99 is missed.** Prometheus had run its recording rules for only two minutes, so its panels had some 10 points where ours had 240. And the judge parses replies inside
the timing. A server that only sent our replies back from a map did no better than Vouch; see [tail.md](../decisions/queries/tail.md). About 16 dashboards of 3,000
were refused, as `incomplete`, for the depot that was cut off, and are not in the latencies.

### Like for like

This tests that explanation, and **does not replace the comparison above**. Three servers at `b5bc91d`, on the quiet machine. Each row is one run of three stages of 60 s.
`tools/bench/backfill` gives Prometheus's recorded series 58 minutes of points.

| | points in a panel's series | dashboard p50, ms | p99 | cores |
| --- | --- | --- | --- | --- |
| Vouch | 241 | 3.5, 3.4, 3.3 | 15.1, 10.3, 13.8 | 3.3, 3.3, 3.6 |
| Prometheus, with a past | some 235 | 5.0, 5.0, 5.1 | 20.1, 31.3, 165.9 | 10.2, 10.4, 10.6 |
| the same again, on a slower machine | | 6.6, 6.3, 6.5 | 25.2, 23.7, 51.3 | 12.3, 12.2, 12.6 |
| Vouch, with panels of two minutes | 9 | 2.8, 2.8, 2.7 | 9.3, 8.0, 8.3 | 3.4, 3.4, 3.4 |
| Prometheus, as in the reference workload | 1 to 15 | 3.4, 3.7, 3.4 | 14.3, 14.1, 13.7 | 10.5, 11.1, 10.3 |

By medians, our p99 is 0.98 of Prometheus's as the reference workload has it, **0.44 with an hour on both sides, and 0.59 with minutes on both**. So the size of the replies explains most of the miss.
It does not show that the aim is met: against Prometheus's best minute with a past, ours is 0.69. We did not find out why its third minute was slow both times.

## Latency against load

![The p99 of a whole dashboard against queries a second, for Vouch, Prometheus and VictoriaMetrics](latency.svg)

One sweep of each on the quiet machine, 45 s at each load: commit `e8bc0e3`, Prometheus 3.16.0 and VictoriaMetrics 1.151.0. `tools/bench/plot.py` draws it from the table below.

| target | queries/s | cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| Vouch, three servers | 134 | 2.48 | 3.6 | 22.1 |
| Vouch, three servers | 668 | 3.21 | 3.3 | 10.0 |
| Vouch, three servers | 2,671 | 5.06 | 3.6 | 16.5 |
| Vouch, three servers | 5,342 | 6.09 | 3.2 | 12.6 |
| Vouch, three servers | 10,683 | 8.49 | 3.3 | 26.6 |
| Prometheus, recording rules | 134 | 11.18 | 3.6 | 16.1 |
| Prometheus, recording rules | 667 | 11.43 | 3.5 | 14.3 |
| Prometheus, recording rules | 1,337 | 12.34 | 3.5 | 14.2 |
| Prometheus, recording rules | 2,671 | 13.53 | 3.5 | 14.3 |
| Prometheus, recording rules | 5,342 | 16.41 | 3.4 | 33.5 |
| VictoriaMetrics | 34 | 2.27 | 55 | 243 |
| VictoriaMetrics | 134 | 7.65 | 58 | 396 |
| VictoriaMetrics | 268 | 14.75 | 66 | 417 |
| VictoriaMetrics | 468 | 22.45 | 126 | 1,362 |
| VictoriaMetrics | 668 | 29.22 | 925 | 4,911 |

- Vouch stayed at two loads for a second stage, under a profiler: 9.5 ms at 668 queries a second, and 16.7 at 5,342. All 280 answers that were checked were right.
- Prometheus ran the rules for its highest load throughout. Of the 163 answers that could be judged, 52 were silently partial. It was not tried at 10,683.
- Of VictoriaMetrics's 200, 41 were silently partial and 16 lacked acknowledged samples. The audit, made at once, missed 1,953 samples; we did not look again later.
- At 134 queries a second a p99 is the third slowest of 225 dashboards, and at 34 the slowest of 57.

## The other aims

Three servers at `b5bc91d` on the quiet machine, unless a row says otherwise. Two or three figures are stages of 60 s in one run. Forty answers of each stage were checked.

| | measured | aim |
| --- | --- | --- |
| a server killed for 30 s, dashboard p99 over that minute | 27 and 46 ms | 250 ms |
| a server paused for 30 s | 106 ms both times | 250 ms |
| 2% of queries never seen before, dashboard p99 | 15.9, 10.8, 14.1 ms, against 15.1, 10.3, 13.8 without; 3.7 to 4.2 cores, against 3.3 to 3.6 | a fifth more |
| a new dashboard's first answer, for the largest service (915 hosts) and a depot | the slower took 0.33 s, and 0.46 at `926138b` | 2 s |
| the same at an earlier commit, on 8 cores of a shared machine | 1.6 to 2.0 s | 2 s |
| the same for 3,000 hosts, on six servers of 4 cores, also earlier | **2.1 and 3.9 s** | 2 s |
| ack p99 for 111,753 pushes on time | 75 ms | 250 ms |
| for 624 that were 5 to 30 s old | 94 ms | |
| for 711 older ones, which are revisions or replays | 133 ms | |
| history, in seven runs | an hour in 87 to 123 s: 29 to 41 times the live rate | 10 times |
| a host's collector at `fe5305d`: 229 series every 6 s, and a plan of 29,137 views | 0.23% of a core and 16 MiB private | 0.5%, 30 MB |
| its bytes sent, partials included | 535 a second: 0.61 of remote write's 872 | |

- In the two faults, queries went through a test client, since replaced by [the gateway](../decisions/queries/read-proxy.md), which asked another server after 100 ms. No dashboard failed for the fault, but **acks had a p99 of 1.3 to 1.6 s**, and the slowest took 6.2 s. At an eighth of the fleet, [the slowest now takes 1.4 s](../decisions/replication/leases.md#ending-a-silent-servers-lease-early).
- `tools/bench/acks` timed the acks, in one run of two minutes on a machine that was disturbed: the judge's p99 for all acks was 90 ms there, and about 50 in the others.
- The collector ran for 29 minutes on a shared machine, beside Prometheus 3.14 as an agent for the same exporter, without metadata. That took 0.65% of a core and 25 MiB. Bytes are what each wrote to its socket.

A collector on each host spares the servers about two fifths of their work on summaries, and at most 15% of all their work, for twice the bytes.

## Two hours with churn

**The newest long run lasted 104 minutes, and not two hours.** It had three servers at `aced8d0`, each with `--memory 1400MiB`, and 450,000 series, of which about 6,000 were replaced each minute.
The figures are one server's, as the mean of the three.

| quarter of an hour | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| series, summaries and caches, MiB | 485 | 590 | 641 | 631 | 642 | 665 | 648 |
| RSS, MiB | 871 | 972 | 1,114 | 1,111 | 1,146 | 1,166 | 1,121 |

Memory rose until ended series began to be forgotten, in the 25th minute, and then stayed within about 5%. No server passed 1,341 MiB, and no series was refused.
All 1,000 answers that were checked were right, and the audit found nothing lost or doubled. On four shared cores, dashboards had a p99 of 67 ms and acks of 133, and the slowest of each took 5 s.
**With `--memory 1GiB` the same load filled the servers, and they then passed the flag by half and fell behind.** [The journal](../decisions/storage/memory-bound.md#churn-in-longer-runs) says why.

## Other workloads

In `tools/judge/workloads`, once each on the quiet machine, with three servers at `e8bc0e3`. All 100 answers drawn from each were right.

| | queries/s | cores | RSS, MiB | dashboard p99, ms | recurring answers from summaries |
| --- | --- | --- | --- | --- | --- |
| `hosts.yaml`: per-host alerts, joins, 23,676 expressions, undeclared dashboards | 954 | 2.21 | 3,512 | 7.5 | 100% |
| `days.yaml`: 6 h and 24 h ranges, regexes, offsets, subqueries | 58 | 0.44 | 1,430 | 9.1 | 100% |

In `hosts.yaml`, 373 of 60,144 rule queries were refused as `incomplete`, for its absent hosts.

### Two weeks of history

`weeks.yaml` has 400 hosts, 14 days, error-budget rules over up to 10 days, and zooms out to 13 days. Each cell has all three runs, on machines of 8 cores.
[The journal](../decisions/storage/long-windows.md) has the rest, and says which functions still read every sample.

| | cores | dashboard p99, ms | zoom out, p50, ms | the worst | ack p99, ms |
| --- | --- | --- | --- | --- | --- |
| Vouch, three servers | 0.54, 0.61, 0.56 | 4.6, 6.4, 7.4 | 22, 28, 24 | 374, 462, 426 | 28, 30, 29 |
| VictoriaMetrics, one unsynced copy | 0.51, 0.61, 0.61 | 43, 63, 63 | 19, 35, 30 | 958, 1,356, 1,166 | 12, 14, 14 |
| Vouch, with 30 days and a cold page cache | 0.83, 0.74, 0.67 | 16, 9.2, 8.2 | 29, 11, 9.8 | 1,612, 1,167, 1,173 | 34, 31, 29 |
| VictoriaMetrics, likewise | 1.19, 1.84, 0.95 | 412, 4,386, 48 | 51, 112, 40 | 11,135, 22,575, 2,493 | 175, 297, 20 |

We aimed to match its cores with all three replicas, and its median zoom out. With 14 days, **two pairs of runs do and the first does not**. Its first two runs with 30 days were probably slowed by other users of the disks.
Loading the 14 days takes Vouch three times as long.

On 5,000 hosts, adding 288 error-budget rules over windows of up to 29 days took 4% to 19% more CPU.

# On separate machines

**Twelve servers of five cores carry the whole fleet in calm, both with collectors and through gateways, but they miss most of our aims.** No checked answer was wrong, and no acknowledged sample was found missing. One run failed its audit, for scrapes that timed out.

- The dashboards' p99 was **109 and 141 ms with collectors, and 182 ms and 6 s through gateways**, against an aim of 25. A quarter of the fleet has 32 ms.
- The servers use **30 to 36 cores**, against an aim of 12. A core does half the work that it does in a cluster of three.
- **The whole fleet does not ride out an incident.** With a region dark, a rush of viewers and a server down, most dashboards failed.
- **After every server was down for three minutes, dashboards had not come back four minutes later**, when the run ended.

## The workload

The dashboards and rules are 51,440 distinct expressions in 400 shapes, taken from public dashboards and alerts and rewritten for the fleet's metrics. Windows are cut to an hour.
Shapes that the harness cannot rewrite or check were left out, such as those with `absent`, `label_replace` or `@`.
There are also 47 dashboards that nobody declared, and 70 one-off queries a second. Servers hold an hour of history or more. TLS is on, and each host has its own token.
Stragglers, replays, counter resets and a few dead hosts are there throughout. Dashboards ask through two gateways, in both ways of arriving.

## Results

All are on commit `78dd8a2`, on virtual machines of five cores and 20 GiB, with as many shards as servers. The machines' processors vary, and their network is a tunnel that uses their own cores.
Each pair is two runs in a row on one cluster. The first with collectors began on servers that had never been asked, and the first through gateways 100 s after all servers were restarted.
**The runs are short**: every dashboard opens in the first 15 s, and "steady" is from 80 s until the incident or the end, which is one or two minutes. Quantiles are of what did not fail.

| | collectors, 1 | collectors, 2 | gateways, 1 | gateways, 2 | a quarter, by gateways | aim |
| --- | --- | --- | --- | --- | --- | --- |
| servers; seconds run | 12; 165 | 12; 315 | 12; 210 | 12; 375 | 3; 420 | |
| samples; panels, a second | 1,499,000; 4,000 | the same | the same | the same | 375,000; 1,000 | |
| opening: p99 of the first 75 s, ms | 789 | 311 | over 100 throughout | 213 | 59 | 100 within 30 s |
| opening: panels that failed | 2 | none | 0.08% | none | none | none |
| steady: dashboard p50 / p99, ms | 16 / **141** | 13 / **109** | 51 / **6,062** | 30 / **182** | 8.3 / 32 | p99 25 |
| steady: dashboards that failed | none | none | 0.03% | none | none | |
| steady: watermark age p99, s | 28 | 28 | **55** | **37** | 23 | 30 |
| steady: ack p99, ms | 1,061 | 1,040 | 231 | 197 | 86 | |
| steady: servers' cores; with all else on their machines | **31.6**; 41.4 | **29.8**; 39.5 | **35.6**; 44.2 | **35.3**; 43.8 | 4.35; 5.0 | 12 |
| steady: the fullest server's memory, GiB | 9.6 | 8.9 | 7.5 | 7.3 | 4.5 | 4 |
| incident: dashboards that failed | not run | **90%** | not run | **91%** | **64%** | |
| answers checked; wrong | 835; 0 | 481; 0 | 1,192; 0 | 474; 0 | 1,192; 0 | 0 |
| samples audited; lost or doubled | 291 million; 0 | 161 million; 0, but [see below](#the-incident) | 666 million; 0 | 370 million; 0 | 369 million; 0 | 0 |

Of the whole fleet, the audit took one host in 10 to 40. Cores are read from `/proc`. From outside we could see only the five busiest machines, which bounds nothing.

- **The first run through gateways never caught up** after its restart. Summaries stayed behind, and the slowest panels were histograms over a region.
- **Rules are decided late.** None was skipped, but in every run a hundredth or more of their steps waited between 15 and 60 s after they were complete. With the whole fleet through gateways, half did.
  In the whole fleet's two runs with an incident, only half of the steps that were due had been decided by the end.
- **Servers write 200 to 265 MiB/s** to disk between them, against 32 at a quarter.
- With collectors, 97% of partials came from the hosts. A host took 0.07% of a core and 4 MiB, and sent 380 B/s. That is with 250 in a process: alone in one, it took 14 MiB on version 0.1.

### The incident

A region goes dark and later sends its backlog, while viewers rush in with dashboards and one-off queries of their own, a few of them ruinous. A minute in, a server loses power for half a minute.
Servers kept taking samples, with an ack p99 of 1.8 s through gateways and 2.8 s with collectors, and the fullest had 12.3 GiB. But they could not also answer: 80 to 83% of the refreshes of dashboards that were already open failed, and nearly all of the rush's.
Most of the panels that failed got no reply, or never got their turn to be sent, and the rest were refused. Neither run had recovered when it ended, three or four minutes after the incident began. A quarter of the fleet recovered as the rush ended.

**The run with collectors failed its audit.** Around the power loss, 1,302 hosts never delivered one to four scrapes that their exporters had served, 1,662 in all.
We looked at 16 of them: each had reported `up` as 0, for a scrape that took over 6 s, and none of 6 other hosts had. So these were timeouts on machines that each ran 5,700 collectors. We did not find what stalled them just then.

![The whole fleet through gateways: the opening, a steady minute, and the incident](scale-full.svg)

### An outage of the whole cluster

After the second run through gateways, every server was killed for three minutes and started again. Dashboards began to ask 22 s before that. The views that the rush had left were still in the plan.

Servers called themselves ready after 181 to 203 s, by which time nearly nine panels in ten were answered. But most dashboards still lacked a panel, and then it got worse.
**When the run ended, 248 s after the restart, 75% of dashboards were failing**, and we do not know when they would have come back. These figures are from one of the two machines that asked, and this run's answers and samples were not checked.

Smaller fleets come back sooner: [journal/decisions/ingest/recovery.md](../decisions/ingest/recovery.md).

## Scaling and sizing

Through gateways, a server with 3,333 hosts uses 1.45 cores when it is one of three, and 2.94 when it is one of twelve. That is **49% of linear**, against an aim of 85%.
Three servers hold every shard and never ask each other, and their plan has 13,400 expressions and not 51,440.

So the p99 passes 100 ms somewhere between a quarter of this fleet and the whole. We did not search for where.
Give a server of five cores and 20 GiB to each 3,333 hosts for calm, and count on no margin for a rush. Cost follows the breadth of the queries as well as the hosts:
[journal/decisions/queries/prefetching.md](../decisions/queries/prefetching.md) has the same number of hosts with other dashboards, on 13 to 26 cores.
Allow each server two descriptors for every host in the fleet, so that it need not close connections when all come to it.

Ten times the fleet has [a plan](../decisions/replication/ten-fleets.md), of which nothing is built.

## What was not run

- Anything for longer than seven minutes, or twice from a fresh cluster.
- A cold opening while summaries are still being built. [It collapsed](wide-fleet.md) before the last fixes, and was not tried after them.
- With collectors: a smaller fleet, and so their scaling; an outage of the whole cluster; and, since version 0.1, a rollout, restarts and a depot cut off.
- Joining, draining, replacing or upgrading servers with the whole fleet. A server's power loss without the rush.
- Dashboards that ask the servers directly; a slow or partitioned network between servers; a machine for each host.

Version 0.1 had a p99 of 39 ms on 17.5 cores, with collectors, a third as many distinct panels in far fewer shapes, no one-off queries and no TLS. That workload was not repeated, so we do not know how much of the difference is Vouch's.
