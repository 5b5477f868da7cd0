# The large workloads on a quiet machine

> The whole fleet, its bad day and the platform on a quiet machine.

**The problem.** Small runs hide what grows faster than the fleet, and a busy machine's latencies are noise. The whole fleet's bad day, the platform and the teams had never been timed.

All runs had 32 cores of an AMD EPYC and 128 GiB, which the judge shared. It takes 3 to 4.5 cores at the whole fleet. Cores and memory are those of all servers and the gateway.
`vouch up` gave each of three servers `--cores 10`. Unless a row says otherwise, a run was:

    OUT=out ONE_URL=1 tools/bench/run fleet.yaml vouch=bin/vouch,3 -- --senders 1000 --ruler --brief 0.98 --history 8m --duration 90s --check 60
    python3 tools/bench/brief.py out/0

The platform has its own senders, and ran for 120 s. The whole fleet's bad day ran for 360 s. At a quarter it ran for 220 s, with `--shards=12`.
The worst minute is a dashboard p99, in which a failed dashboard takes for ever, unless it was rightly refused for absent hosts.
**No run of Vouch that reported had a wrong answer, a lost sample, or a lost or false page.** Two runs left no report.

## First: `6404b27c`

Each row is one run.

| workload, servers | cores | GiB | worst minute | pages, p99 | |
| --- | --- | --- | --- | --- | --- |
| whole `bad-day.yaml`, 3 | 23.7 | 33.1 | **all fail** | **180 s** | 75% of dashboards failed. It recovered after 178 s. |
| whole `fleet.yaml`, 12 | | | **no figure in 480 s** | | Queries were refused as overloaded, five minutes after the history. |
| whole `teams.yaml`, 3 | 15.6 | 26.8 | **186 ms** | 5.3 s | The plan took 139 s, and the rules 101 s. |
| `platform.yaml` at a quarter, 6 | 11.8 | 27.7 | 39 ms | **31 s** | Only 98% of scrapes were saved in time, and dashboards were up to 28 s behind. |
| `weeks.yaml` at 0.05, 3 | 0.26 | 0.66 | 9 ms | | `58391f9b` took 0.35 cores and 11 ms. Only nine dashboards were timed, without senders or ruler. |

The bad day broke as the region went dark, before any rush, backlog or dead server.

## Then: as the changes came

Each row is one run. Several changes lie between rows, so none shows what one change gained. A build that is "near" a commit merged the same work before it was on the main line.

| workload, servers | build | cores | GiB | worst minute | pages, p99 | |
| --- | --- | --- | --- | --- | --- | --- |
| platform at a quarter, 6 | `b9ff35b1` | 8.2 | 31.1 | 26 ms | **24 s** | Scrapes owed rose from 5,000 to 12,000, with 22 cores idle. No step was skipped. |
| the same | `739e40ad` | 6.7 | 31.3 | 38 ms | 3.6 s | Scrapes owed stayed at 1,200. Memory is 3.0 KB a series over all replicas. |
| whole bad day, 3 | near `9de84095` | 24.7 | 33.4 | **all fail** | **215 s** | 87% failed, and it never recovered. |
| whole bad day, 3 | near `3cdd1892`, without `dc62866c` | 22.9 | 30.1 | **all fail** | **150 s** | 73% failed. Dashboards that were opened in the rush still failed at the end. |
| whole fleet, 12 | `e74714d9` | | | **no figure in 560 s** | | Applying the log took 38% of the servers' time. The host withheld 2.7 cores. |
| bad day at a quarter, 6 | `e74714d9` | 10.2 | 18.5 | 271 ms, and **5.9 s** with the rush's | **16.2 s** | It recovered after 8 s. |

The platform fell further behind as it got cheaper, and its profile was flat. Some acks waited for the mirrors' tick of one second, which is longer than the samples that a push carries. `739e40ad` ended that wait.

In the whole bad day, the first 20 s of the dark region went from a p99 of 14.6 s to 791 ms and then 310 ms. The rush that follows still breaks it.
At a quarter, the rush takes up to 17 cores and the drain 24, so the whole day may not fit this machine. That does not excuse that ingest falls behind too.

`tools/bench/cold` ran on a sixteenth of the fleet with an hour of history. Each target was one server on eight cores. Cells are three passes in ms, of which the first is cold.

| request | `58391f9b` | `b9ff35b1` | VictoriaMetrics |
| --- | --- | --- | --- |
| values of instance | 27, 17, 22 | 6, 6, 7 | 17, 13, 8 |
| those of one metric | 16, 13, 16 | 11, 5, 6 | 5, 4, 3 |
| those of one region | 7, 8, 5 | 6, 3, 4 | 31, 2, 1 |
| values of handler | 19, 25, 22 | 5, 5, 5 | 2, 1, 2 |
| metric names | 21, 24, 20 | 6, 8, 9 | 4, 4, 2 |
| label names | 18, 17, 14 | 9, 10, 6 | 6, 5, 4 |
| series by regex | 19, 13, 14 | 9, 9, 7 | 37, 5, 3 |
| sum of rates | 468, 390, 2312 | 226, 435, 161 | 1319, 504, 480 |
| topk by instance | 353, 417, 438 | 270, 209, 181 | 1030, 610, 699 |
| instant topk | 236, 208, 232 | 78, 51, 62 | 259, 232, 258 |
| histogram quantile | 1510, 1530, 3067 | 299, 622, 1045 | 1452, 754, 790 |
| info join | 558, 529, 684 | 298, 246, 261 | 130, 95, 95 |
| count by name | 632, 618, 611 | 296, 287, 275 | 4890, 2018, 1739 |
| one host | 3, 1, 2 | 3, 3, 1 | 4, 2, 6 |

## Last: `c396b1e5`

The whole fleet took turns with the runs at an eighth. Those ran side by side on nine cores each, for 60 s. VictoriaMetrics had two stages of 45 s in each run, and both are shown.

| | cores | GiB | worst minute, ms | pages, p99, s |
| --- | --- | --- | --- | --- |
| whole fleet, three servers | 11.7, 10.7, 10.7 | 20.3, 20.9, 20.6 | 56, 34, 36 | 4.4, 4.5, 4.5 |
| an eighth, three servers | 1.78, 1.76, 1.83 | 2.8, 2.9, 2.8 | 12, 13, 12 | 3.2, 5.0, 4.7 |
| an eighth, one server | 0.96, 0.95, 0.94 | 1.4, 1.4, 1.5 | 11, 11, 13 | 5.2, 5.0, 4.9 |
| an eighth, VictoriaMetrics with vmalert | 5.6, 5.9, 5.4 | 2.5, 2.6, 2.6 | 38, 37, 44 | |
| its second stage | 6.8, 7.0, 6.5 | 3.0, 3.0, 3.0 | 64, 68, 54 | |
| bad day at a quarter, six servers, one run | 10.4 | 17.7 | 284, and **infinite** with the rush's | 13.8 |

The whole fleet's history loaded in 90 to 153 s, its plan in 20 to 48 s, and its rules in 21 to 48 s. The host withheld the most processor time, 49 s, in the first and worst run.
The quarter's bad day recovered after 8 s. It refused 337 panels as overloaded, and dashboards failed as the rush began.

## What is not known

- `c396b1e5` has no run of the whole bad day, twelve servers, the teams or the platform. No build has one here of the blackout, or of the whole fleet with an hour of history.
- The bad day's plan took 178, 326 and 277 s to be ready, and the calm fleet's under 50 s. Both the workload and the build differ, and we have not told the two apart.
- `58391f9b` and Prometheus were not raced again on the fleet. [Their earlier figures](whole-fleet-start.md) are from the same kind of machine.
