# Five runs of scaling out

> The platform, 40,000 real collectors, 12 and 48 servers, and an hour of churn: each figure beside its target.

**Only the hour held, and at half of its size.** The runs on many machines had [their questions](questions-for-many-machines.md) written down first. Those of the platform and the collectors collapsed before they checked any answer.
[Both were run again](the-last-large-runs.md) after the changes below, and the platform then ran.

| run | target | measured |
| --- | --- | --- |
| the whole fleet on twelve servers | ready in 3 minutes | 49 to 64 s |
| | 1.5 times the cores and memory of three; a worst minute of 100 ms | **Two runs of three collapsed.** The other took 1.47 times the cores and as much memory, with 59 ms. |
| an eighth on 48 servers | ready in 2 minutes; 100 ms | Not run again. [Before](../decisions/replication/many-servers.md), on 16 cores: 43 s, and **966 ms**. |
| 40,000 collectors | the plan in 2 minutes; 100 ms; an incident and a rollout | **The history did not load,** so none of those was reached. |
| the whole platform | 100,000 rules in 3 minutes; 100 ms on 50 cores; 1 s after a lost zone | **The senders never caught up,** so none was reached. |
| a tenth of the platform for an hour | memory and cores within 10% of minute 30 | **A twentieth** ended with the same memory, and 6% more cores. |

## Twelve servers

`46ae9285` played the whole `fleet.yaml` with 8 shards and 8 minutes of history for 60 s, on a quiet machine of 32 cores. Three servers and twelve took turns. Cores include the gateway's.

| servers | ready, s | cores | GiB | worst minute |
| --- | --- | --- | --- | --- |
| 3 | 62; 63; 89 | 11.4; 10.6; 12.0 | 30; 38; 44 | 35; 22; 35 ms |
| 12 | 64; 49; 62 | **28.8**; 16.8; **29.2** | **65**; 37; **67** | **failed**; 59 ms; **failed** |

No checked answer was wrong, and no sample was lost. In the two that failed, the senders fell behind while the plan and the rules filled the machine. Acks then took 1.1 s, and only 67 and 74% of the samples came in.

**A cluster has two stable states, since a late sample costs far more than a prompt one.** There are no profiles of these runs, but `BenchmarkFleet` shows it. With queues that drift apart, a mirror takes 250 ns for a late sample, and 6 to 11 for a prompt one.
A replica takes 1,700 ns. Nine mirrors and three replicas would so need 11 cores for a late fleet, before any summary is repaired. Each piece makes a new catalog, with an absence for each of its sender's queues.

## The platform

Fifteen machines of 8 cores, in three zones, each ran a server with `--memory 24GiB` and a gateway, with 30 shards. The build was `46ae9285`, and it is one run. Three minutes of history took four to load, which left the senders a minute behind.

From then on 1.55 million samples a second came in, of 3.1, **with 50 of the 120 cores busy and no rule loaded.** So our guess, that parsing rules makes pushes late, was wrong.
A submission took 0.5 s, of which 70% was the wait for every server to have seen a late sample, and the gateways kept about 500 in flight. Then 68,000 producers became absent, and everything cost more.

| share of the servers' processor | the first minute | from 130 to 270 s |
| --- | --- | --- |
| collecting garbage | 7% | 17% |
| reading lists of series, which were all new once 32 queues divided the hosts | 15% | under 1% |
| reviewing late lanes, and noting who is held up | 5% | 4% |
| mirrors | 10% | 7% |
| computing summaries | 7% | 13% |
| looking for steps that are due | 2% | 5% |
| pairing pods with successors, for rules | 3% | 10% |
| stand-ins that look at overdue rules | | 4% |
| checkpoints, beside the log | 6% | 3% |

One server had 11 GB live. Labels of series, nearly all in mirrors and catalogs, were 1.9 GB and 15 million of its 42 million objects. Mirrors' absences were 0.6 GB.

What came of it, none of which was measured at this size by itself:

- [Checkpoints pause a replica for less time.](../decisions/storage/short-pauses.md) One of the 90 stood still for 40% of the time.
- A stand-in looks at a step whose producers are late every 5 s, and not every second. That should save four fifths of its looks. It can stand in up to 4 s later for such a step.
- A mirror uses its memory again, and asks for what it will need. In `BenchmarkFleet/mirror`, twice each and alternately, a prompt sample went from 8.5 and 11.4 ns to 6.3 and 6.0.
  **A late one did not gain:** 252 and 263 ns became 271 and 242, though its garbage fell from 108 bytes to 78. Expiring a producer's past only once a minute then gave 267.

Two ideas were not built. Rarer collections of a calm heap would gain nothing: by the hour's rate of garbage, such a server already collects only every 30 s.
Packing the labels would keep dead ones alive, and we expect labels that were made together to be cheap to mark anyway.

## The collectors

`tools/scale` ran `6033e17e` with TLS, and twelve machines for the hosts. The machines allow 20,000 open files.

| servers | what happened |
| --- | --- |
| 9, of 7 cores | No history after 3.5 minutes. Each had 17,500 connections, of which 7,000 were in the kernel's queue. Handshakes took 14% of the processor, and peers lost each other for up to 19 s. |
| 15, of 4 cores | The same, so the limit was not the cause. After 134 s, 1,916 hosts had loaded theirs. A collector held 4.7 connections, spread over all servers. Two servers lost about half of their cores to their hosts. |

[Every new collector called every server.](../decisions/ingest/a-new-fleets-first-calls.md) That is mended. [A full port still holds up everybody](../bugs/open/a-full-port-holds-up-everybody.md), and a collector whose owners all fail it still turns to servers that must pass its batches on.

## The hour

    ONE_URL=1 tools/bench/run platform.yaml vouch=BIN,3 -- --scale 0.05 --ruler --brief 0.98 --history 30m --duration 60m10s --check 60

A tenth took 3.1 of the four cores that it had, with its gateway and the judge. We then ran a fortieth beside it, which starved it, and gave it up: five minutes later it still took in about half of its samples.
So this is **a twentieth:** 2.3 million series, 151,000 samples a second and 5,000 rules, on `46ae9285`. Builds shared its cores, and the machine lost a fifth of its time to its host. It is one run.

| the three servers, in the five minutes up to | minute 30 | minute 60 | change |
| --- | --- | --- | --- |
| cores | 1.53 | 1.63 | 6% |
| resident GiB | 5.72 | 5.70 | none |
| live GiB | 2.88 | 2.98 | 3% |
| series at the end, with those that have ended, in millions | 2.37 | 2.45 | 3% |

Single minutes took 1.3 to 1.8 cores throughout, so the 6% is within the noise, and the judge's own cores rose likewise. Two servers' heap profiles at minute 55 were 1 and 3% smaller than at minute 30.
[Gone producers](../bugs/open/gone-producers-keep-memory.md) are about 2 MB a server in that time, by calculation, so an hour cannot show them. Nor does it reach the two hours after which ended series are forgotten.

`vouch_plan_memory_bytes` rose steadily, from 1.22 GiB to 1.48 over the three. It counts [shelved](../decisions/summaries/shelves.md) steps too, which are on disk. We had expected it to level off once an hour of steps was there, and did not trace why it had not. It counts against `--plan-shard-bytes`.

All 120 checked answers were right, none of 1.5 million audited samples was lost or doubled, and none of 250 pages was lost or false.
Dashboards took 18 ms at the median and 172 at p99, and the worst minute was **1.3 s,** just after the start. Of 210 refusals as `incomplete`, **the judge did not excuse six,** which we have not traced. One page took 29 s.

## Loading a history

The whole fleet's 15 minutes take 160 to 290 s, with most cores idle. That is the judge's 128 pushes of 4,500 samples at a time, and an ack of about 0.1 s. Two of three waiting submissions waited for other servers to have seen them.
So it measures [the acks of a backlog](where-the-bad-days-time-goes.md#what-stands-in-the-way), and nothing of its own.

## What stands in the way

- **Late senders make a cluster slower, and so stay late.** Both the platform and twelve servers failed so, from a start that was a minute behind. Mirrors multiply that cost by the number of servers.
- **A push waits for the slowest of all replicas and mirrors,** which are 450 on the platform. Any pause of one is a pause of all.
- **A new fleet arrives all at once,** and nothing paces its handshakes.
- **Calm has no large part left.** Of the whole fleet's 14 profiled cores, system calls and waking threads take a fifth, applying the logs a sixth, garbage a seventh and queries a ninth. The limit is 2.2 cores.
- `TestASmallFleet` failed once in twelve runs, on a very busy machine: two groups were withheld a second after the hosts had loaded their history. Probably those were `catching_up`, which `tools/scale` does not excuse. Its ledgers would need the times of the history's acks. The record was lost, so that is a guess.
- We have no profile of 48 servers on a machine that can hold them.
