# Both targets on separate machines

> The fleet and the platform on separate machines.

Two questions are left that one machine of 32 cores and 125 GiB cannot answer.

1. **Does the fleet, with a real collector for each host and TLS, ride out the bad day on at most 64 server cores?** Its 40,000 collectors need about 60 cores of their own, and on one machine the servers have under 30.
   The smallest cluster for that has eight servers of 8 cores, nine such machines for the hosts (which proved too few), and two for the gateways and the viewers.
2. **Does the whole platform run on 15 machines of 8 cores and 32 GiB, with zones 2 ms apart, on at most 50 cores, and keep a worst minute of 1 s from 10 s after a zone is lost?**
   A quarter of it takes 30 GiB, so the whole does not fit on one machine. That takes the 15, and one more for the judge.

## The platform: half of it runs, and the whole does not

Each of 15 machines had a server and a gateway. There were 30 shards, and no TLS. The machines' traffic went through tunnels that took about a tenth of their cores. Each row is one run.

| scale, history | what happened |
| --- | --- |
| whole, 3 minutes | The history took 186 s. With the dashboards' plan being filled, all 45 million series were level, on 53 cores and 129 GiB. Loading the 100,000 rules then took every core, and ingest fell to under half its rate. It had not recovered five minutes later. |
| whole, 1 minute, after the two fixes below | The senders began a minute behind, and the rules came before they had caught up. Ingest again stayed under its rate. We deleted the rules, and in the next 80 s the slowest sender still gained nothing, on 70 cores. |
| half, 3 minutes, the same build | It ran; see the next table. |

The first run showed two faults. Each new view and scope was tried with all 2,000 producers of its cluster, which was 28% of the CPU, so a producer's metrics are now looked at first.
And every rule that had waited for the pass that pairs pods made a pass of its own, so one server decided 131 steps in three minutes. In the second run each had decided about a thousand after a minute and a half.

**What is left is that a backlog does not drain.** A late push is acknowledged only when every mirror of its shards has it, and a push has samples for nearly all 30 shards. So it waits for the slowest of 360 mirrors, on servers that are busy with repairs and garbage.
Most waiting pushes were found there. A Prometheus has one push in flight for each queue, which carries under a second of samples, and an ack took about 1.5 s.
Two things to try: a mirror reports only when it has read all that has come, and a producer that answers name anyway might not need the wait at all.

| half the platform: 23 million series, 1,500 dashboards, 50,000 rules | 80 s of calm | 100 s from the loss of a zone |
| --- | --- | --- |
| servers' cores, and gateways' | 31, 5 | 28, 4 |
| servers' memory | 87 GiB, or 4.1 KB a series | 64 GiB |
| a dashboard's p99, for each 10 s | 46 to 192 ms | 2.1 s at the loss, then 185 ms, then twice infinite, then 79 to 234 ms |
| the slowest page | 5.2 s | 11.3 s |

In those two tens of seconds, 3% of dashboards had a panel refused as incomplete without an excuse. Some pushes took 17 s, which stops their whole senders. We think that they were in flight to the lost gateways, until the sender's keep-alive of 15 s noticed, but did not check.
The worst minute, which includes the loss itself, was 2.2 s. No checked answer was wrong, no sample or page was lost, and no survivor skipped a step.
Twice 31 cores is over the 50 that were asked for.

## The fleet: it never reached the incident

Eight servers of 8 cores had 16 shards, TLS, a token for each host, and a limit of 20,000 open files. The plan was that of `tools/scale` with a corpus: 30,640 panels and 20,000 rules in 400 shapes. Each row is one attempt.

| build | machines for the hosts | what happened |
| --- | --- | --- |
| `1c79cbd3` | nine, with 15 minutes of history | After four minutes, 12,600 hosts had loaded their history. Five or more of those machines had no idle core, while the servers had some, and logged broken handshakes every second. We stopped it. |
| `fe683815` | twenty, with 10 minutes of history | The history took 290 s. **Fourteen minutes after the plan was declared, its summaries were still not built.** Samples kept up: 58 to 93 hosts were absent. We opened the dashboards after eleven, and none was answered in three minutes. The servers took 48 cores and 81 GiB, and refused as overloaded. |

So the answer is no, and this build is not shown to carry that workload even in calm, which [an older one](figures-before-0.4.md) did on 30 cores once its summaries were built. We did not time the older one's start, and checked no answer here.
The viewers' driver also ran out of open files, so "none was answered" is partly its doing.

One server's profile, four minutes after the plan was declared:

| work | share |
| --- | --- |
| finding the producers that feed each view (`Feeds.refeed`), mostly for rules and mirrors that ask for a view that is not built | 24% |
| garbage collection | 17% |
| TLS handshakes | 12% |
| applying the logs | 10% |
| the summaries' own goroutines | 7% |

Nine minutes later, finding producers still took 12%. Three things to try, of which [the first has helped since](../bugs/open/readers-starve-a-large-backfill.md):

- Refuse a read of a view that is not built before looking for its producers, on every replica.
- Give a backfill a share that short work cannot take. On one machine, the plan of the whole fleet's bad day took 178 s before [long work gave way](../decisions/queries/one-queue.md), and 326 and 277 s after.
- See why collectors keep shaking hands. Our guess is that a request which also goes to a second server loses its connection when it is called off.
