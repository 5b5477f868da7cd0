# The figures that the manual gave for 0.5

> The calm fleet, the peers, unplanned queries and 1,000 SLOs, on 0.5's builds.

This was the manual's page on performance, word for word, until [0.6 was timed](timing-0.6.md).

This page says what Vouch costs on a calm day, beside Prometheus and VictoriaMetrics, and where it misses our aims. [scale.md](../../docs/scale.md) has incidents, Kubernetes and separate machines.

*The fleet* has 40,000 hosts, 1.5 million samples a second, 3,000 open dashboards of 20 panels, and 20,000 rules. [The judge](../../tools/judge/README.md) plays the fleet, pushes as Prometheus does, and checks the answers.
The *worst minute* is the highest p99 of a dashboard's refresh in any 60 s. Cores and memory are those of all servers and gateways.

## The fleet

The runs took turns on 32 cores that ran nothing else. They had only 8 minutes of history, and an hour takes more memory.

    ONE_URL=1 tools/bench/run fleet.yaml vouch=bin/vouch,3 -- --senders 1000 --ruler --brief 0.98 --history 8m --duration 90s

| | commit | cores | GiB | worst minute, ms |
| --- | --- | --- | --- | --- |
| the hardware's limit, worked out from small benchmarks | | 4 | | |
| our aim | | 11 | 18 | 100 |
| three servers | `c396b1e5` | **11.7**, 10.7, 10.7 | **20.3 to 20.9** | 56, 34, 36 |
| twelve servers | `6404b27c`, `e74714d9` | **not ready after 8 and 9 minutes** | | |
| `teams.yaml`, three servers | `6404b27c` | 15.6 | 26.8 | **186** |

The failure on twelve servers is [an open bug](../../README.md#known-issues). On three servers, pages came within 4.5 s at p99, and the plan took 20 to 48 s to build. The bad day's plan took 3 to 5 minutes, and [one of 400 shapes](../../docs/scale.md) far longer.

## Beside the peers

This is an eighth of the fleet (`--scale 0.125`), on nine cores each, or eleven for Prometheus. The peers keep one unsynced copy, and have a recording rule for each expression, evaluated 15 s behind. `tools/bench/peers` builds them.

| | cores | GiB | worst minute, ms |
| --- | --- | --- | --- |
| Vouch at `c396b1e5`, one server | 0.94 to 0.96 | 1.4 to 1.5 | 11 to 13 |
| the same, three servers with synced copies | 1.76 to 1.83 | 2.8 to 2.9 | 12 to 13 |
| VictoriaMetrics with vmalert | 5.4 to 7.0 | 2.5 to 3.0 | 37 to 68 |
| Prometheus, in three earlier runs, of which one was disturbed | 6.3 to 9.2 | 3.4 to 3.9 | 37 to 875 |

Both peers acknowledge a push sooner, since they do not sync it.

## Queries that nothing was planned for

`tools/bench/cold` asks one server of eight cores, which holds an hour of a sixteenth of the fleet. These are three passes at `b9ff35b1`, in ms.

| | Vouch | VictoriaMetrics |
| --- | --- | --- |
| seven look-ups of labels and series | 3 to 11 | 1 to 37, and mostly faster |
| a sum of rates | 226, 435, 161 | 1,319, 504, 480 |
| `topk` by instance | 270, 209, 181 | 1,030, 610, 699 |
| an instant `topk` | 78, 51, 62 | 259, 232, 258 |
| a histogram's quantile | 299, 622, **1,045** | 1,452, 754, 790 |
| a count by name | 296, 287, 275 | 4,890, 2,018, 1,739 |
| a join with an info metric | **298, 246, 261** | 130, 95, 95 |

[A wider mix](../decisions/queries/exact-columns.md#beside-victoriametrics) is now at 1.0 to 1.7 times VictoriaMetrics's speed. Our aim is 2.

## 1,000 SLOs

`tools/bench/slos` loads Sloth's 15 recording rules for each SLO, over 30 days of samples. These are three runs on three servers, which shared 13 cores.

| | aim | median | slowest |
| --- | --- | --- | --- |
| reading all error budgets, ms | 100 | 17 to 20 | 56 |
| reading one, ms | 10 | 0.8 to 1.3 | **29**, and 5.2 at p99 |
| cores | 1 | 0.57 to 0.67 | 0.94, while one more SLO loads |

Weeks of history and heavier query loads were last compared with the peers [on older builds](figures-before-0.4.md).

## From the page on incidents and scale

The other figures on this page are of one run each, on 0.5's builds from `739e40ad` to `c396b1e5`.

| other days, on six servers | result |
| --- | --- |
| `blackout.yaml`: all servers of 10,000 hosts are down for a minute | Dashboards were back 56 s later, and no page was lost. |
| `zone.yaml`: a zone is killed, and later another is frozen; 5,000 hosts | No dashboard failed. The worst minute was 250 ms. |
| `backlog.yaml`: a quarter of 10,000 hosts is 15 minutes behind | The backlog drained at 2.7 times the live rate. **About 90% of dashboards were refused meanwhile.** |
| `outage.yaml`: an outage of 5,000 hosts' servers on three cores, of which calm takes 57% | **Dashboards were not back after 140 s.** On `770f2938`, three servers on two cores were [back 95 s after a minute's outage](../bugs/open/a-backlog-sustains-itself.md). |

### Kubernetes

*The platform* is `platform.yaml`: 45 million series, 80,000 pods and nodes that come and go, 3,000 dashboards and 100,000 rules.

    ONE_URL=1 tools/bench/run platform.yaml vouch=bin/vouch,6 -- --scale 0.25 --ruler --brief 0.98 --history 8m --duration 120s

On a quiet machine of 32 cores, that quarter takes 6.7 cores and 3.0 KB a series over all replicas. The worst minute is 38 ms, and pages come within 3.6 s. On 13 cores of a busy machine, the worst minute was 1.7 s.
Pods that have gone [keep some memory](../../docs/storage.md#a-full-server) for the whole retention.

### Separate machines

These virtual machines had 8 cores and 32 GiB. Their processors vary, and their network uses their own cores. [The journal](../runs/both-targets.md) has the causes.

| workload | servers | result |
| --- | --- | --- |
| half of the platform, in three zones 2 ms apart | 15 | 36 cores, and a p99 of 46 to 192 ms. When a zone was lost, the worst minute was 2.2 s, and 3% of dashboards failed for 20 s. |
| the whole platform | 15 | **It does not run.** Senders fell behind while the rules loaded, and did not catch up. |
| [the fleet with a collector on each host](../../tools/scale/README.md), TLS, and queries of 400 shapes | 8 | **It does not run.** Samples kept up, but the summaries were not built in 14 minutes, and dashboards were refused. |
