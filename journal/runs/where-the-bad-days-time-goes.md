# Where the bad day's time goes

> The whole fleet's bad day on separate machines, before and after the work on serving: each phase beside its limit.

## The question

Half the fleet on 32 cores [fails in two waves](bad-day-at-half-before-serving.md), with the servers sharing their cores.
That leaves open what only separate machines can show: at full size, in each phase, are the servers busy, or waiting, and for what? And are the last ones last by their machine, their work or a fault?
The smallest cluster that answers it is the target's own: 64 server cores, with two gateways and the judge beside them.

## Method

Eight servers of 8 cores with 16 shards, two gateways of 4 cores and the judge on 8 ran on separate virtual machines, 2 ms apart. Their traffic passes through tunnels that use their own cores,
so the network is slower and dearer than a real one. Speeds vary between runs, and processors by up to twofold between machines. Each table is one run.

    vouch server --dir DIR --name server-N --members ... --listen 0.0.0.0:9090 --open --shards 16 --memory 26GiB
    vouch collector --servers ... --listen 0.0.0.0:9190 --open --allow-changes
    judge --workload bad-day.yaml --cluster cluster.json --declare --senders 1000 --ruler --brief 0.98 --history 15m --connections 8000 --check 200

`server-1` is killed 142 s into the day. `tools/bench/record.py` ran on each machine, with the profiler always on, and `tools/bench/where.py` made the tables.
Cores come from the kernel's counters, and are divided by the profiles. Waits are counts of goroutines, every 10 s.

## The limits

They use the costs of bare kernels on one core: 67 ns for a gateway to read a sample, 85 ns for a replica to log and store it, 2.9 ns to read one back, 90 µs for a host's step of a wide plan, and 0.13 ms to send a panel.

| phase | the least work | the least time on these machines |
| --- | --- | --- |
| loading 15 minutes of history | 1.35 billion samples: 90 core-seconds at the gateways, 345 at the servers | 11 s, by the gateways |
| building the plan | 40,000 hosts by 60 steps: 216 core-seconds | 3.4 s |
| calm | 2.2 server cores, 1.8 gateway cores | a dashboard in three round trips, 6 ms |
| opening 2,000 dashboards | 7 billion samples read once: 30 core-seconds, of which the dearest dashboard has 1 | 0.5 s in all, and 20 ms for that one |
| the rush | twice the panels, and their steps: 4 server cores | 6 ms |
| the backlog | 32 million samples, 8 core-seconds, and 7,100 hosts evaluated once, 18 | 2 s, as each of 128 queues sends 125 pushes one after another |

## Before: `4f36dc75`

**81% of the dashboards failed, and the cluster never recovered.** Of 500 pages, 32 had not come by the end. No checked answer was wrong, of 400, and no sample was lost or doubled, of 11.5 million audited.

| phase | took | the limit | times the limit |
| --- | --- | --- | --- |
| loading the history | 161 s | 11 s | 15 |
| building the plan | 34 s | 3.4 s | 10 |
| calm | 15.9 server cores; a dashboard in 25 ms, and the slowest 1% in 113 | 2.2; 6 ms | 7; 4 |
| the opening, the rush and the backlog | never ended | 2.5 s | |

| dashboards | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| failed, % | 0.0 | 0.0 | 48.5 | 71.2 | 100 | 100 |
| rightly incomplete, % | 0.0 | 0.8 | 4.0 | 0.1 | 0.0 | 0.0 |
| p50 in the worst 10 s, ms | 26.6 | 31.5 | 4,607 | fails | fails | fails |
| p99 of those open all along, ms | 113 | 202 | fails | fails | fails | fails |
| p99 of all, ms | 113 | 202 | fails | fails | fails | fails |
| scrapes not yet acknowledged, thousands | 6.9 | 32.0 | 122 | 312 | 394 | 504 |

| all servers | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 15.9 | 20.2 | 39.4 | 42.1 | 38.1 | 37.5 |
| cores: the rest, mostly the network | 4.5 | 4.8 | 6.4 | 9.2 | 7.6 | 7.5 |
| cores: taken by the host | 0.6 | 0.7 | 2.5 | 1.3 | 1.1 | 1.0 |
| cores: idle, with a disk busy | 0.4 | 0.4 | 0.3 | 0.2 | 0.1 | 0.1 |
| cores: idle | 41.4 | 36.7 | 14.6 | 10.9 | 16.9 | 17.6 |
| MB/s sent | 78.8 | 84.5 | 113 | 210 | 115 | 94.8 |
| MB/s written | 82.4 | 84.4 | 68.4 | 67.7 | 54.3 | 54.5 |
| a disk was busy, % | 9.7 | 9.9 | 9.0 | 7.4 | 5.8 | 5.5 |

| the servers' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 2.9 | 3.8 | 5.4 | 5.6 | 5.5 | 5.5 |
| summaries | 1.4 | 2.2 | 9.3 | 9.2 | 11.7 | 11.4 |
| rules | 1.5 | 2.2 | 2.5 | 2.5 | 2.7 | 2.2 |
| exact | 0.2 | 0.3 | 4.4 | 1.3 | 1.2 | 0.7 |
| queries | 1.5 | 2.8 | 5.9 | 6.5 | 3.9 | 4.3 |
| for peers | 1.0 | 1.0 | 2.6 | 5.9 | 2.9 | 3.1 |
| ingest | 2.7 | 2.9 | 3.1 | 4.1 | 4.4 | 4.5 |
| log | 1.5 | 1.6 | 1.3 | 1.2 | 1.0 | 1.0 |
| HTTP | 1.2 | 1.2 | 2.5 | 3.5 | 2.9 | 2.9 |
| waking | 1.3 | 1.4 | 1.4 | 1.4 | 1.1 | 1.2 |
| other | 0.7 | 0.8 | 0.9 | 0.8 | 0.6 | 0.7 |

| all gateways | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| cores: Vouch | 2.6 | 2.5 | 4.0 | 4.0 | 4.2 | 4.2 |
| cores: the rest, mostly the network | 1.4 | 1.3 | 1.8 | 2.3 | 2.1 | 2.1 |
| cores: taken by the host | 0.3 | 0.4 | 0.7 | 0.8 | 0.7 | 0.6 |
| cores: idle | 3.6 | 3.7 | 1.4 | 1.0 | 1.1 | 1.2 |
| MB/s sent | 46.9 | 47.3 | 58.8 | 75.5 | 41.1 | 33.0 |
| a disk was busy, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |

| the gateways' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| garbage | 0.1 | 0.1 | 1.1 | 1.0 | 1.0 | 1.1 |
| queries | 0.4 | 0.5 | 0.8 | 0.9 | 0.9 | 0.9 |
| ingest | 1.1 | 0.9 | 0.8 | 0.6 | 0.7 | 0.6 |
| HTTP | 0.7 | 0.8 | 1.1 | 1.3 | 1.4 | 1.2 |
| waking | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |

| queries on a server that wait for | calm, -10 s | dark, 20 s | opening, 45 s | rush, 70 s | backlog, 140 s | after, 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| a repair | 0.0 | 0.0 | 9.0 | 236 | 760 | 708 |
| another viewer | 0.0 | 0.0 | 95.1 | 81.7 | 2.2 | 6.2 |
| the gate | 0.0 | 0.0 | 38.7 | 188 | 25.2 | 41.5 |
| an exact slot | 0.0 | 0.0 | 68.8 | 44.4 | 28.2 | 9.9 |
| a peer | 1.0 | 0.0 | 10.7 | 31.5 | 29.1 | 19.3 |
| a lease | 4.4 | 3.1 | 6.9 | 25.7 | 49.9 | 44.5 |
| a step | 0.0 | 0.0 | 50.8 | 189 | 196 | 339 |
| a core | 0.3 | 0.5 | 14.1 | 5.3 | 5.0 | 12.2 |

| seconds until a server, to 5 s | half | 90% | the last |
| --- | --- | --- | --- |
| had built the plan, with the rules' | 65 | 65 | 70 |
| stopped refusing the rush | never | never | never |
| had saved the backlog | never | never | never |

**There is no tail: all servers failed together, and they both waited and did needless work.** In the rush every server had 1.1 to 1.6 cores idle, and no disk was busy for over a tenth of the time.

- **The senders fell behind, which half the fleet on one machine had not shown.** From 50 s a push took 0.7 s at the median. A queue has one in flight, and needs under 0.95 s. So every sample became late, and made repairs.
- **Pacing kept them behind.** From 77 s the pushes waited in the gateways' convoys, which carried 150 to 280 a second each, where the fleet makes 375. Applying the logs took half a core of each server meanwhile.
- **The gateways were short of cores too.** Each held 4,000 waiting queries and 30,000 goroutines, and gave a quarter of its time to collecting garbage.
- **Queries waited for repairs, the gate and each other,** and hardly ever for a core.

So the work is to remove repairs, learning and garbage, and to change who waits for whom. Nothing here calls for moving work between machines.

## On the way

Each of these asked one question, which was written down before it started. They were cut to 200 or 230 s, and all but the first were stopped before the judge had checked its answers. Most ran work that had not all been merged.

| the build, and the question | what it showed |
| --- | --- |
| [Held views](../decisions/summaries/held-views.md) and [sleeping rules](../decisions/summaries/who-waits.md). What do first loads wait for? | **78% failed,** and none of 400 answers was wrong. One machine lost half its cores to its host, and every first load waited for it while 20 cores idled. Waits of up to 30 s filled the client. Garbage took half of what it had. |
| No orders, and [hosts that catch up](../decisions/summaries/catching-up.md). Where are 14,000 queries that the client has in flight, and the gateways do not? | **At the one lock of the judge's HTTP client,** behind its own garbage collection, while each server had about 100 waiting. The backlog failed too. Seven servers' records were too large to fetch, and were lost. |
| A cheaper judge. What do the servers wait for in the backlog? | 1,600 mends on each server waited for turns. In the rush, a submission took up to 200 ms, since [nothing polled the network](../decisions/queries/standing-back.md). |
| Mends that starve no round. Is that gone? | No. And the senders fell behind at 80 s while acks were quick: **the judge's machine was full,** with 43% of it parsing replies. |
| A faster parser in the judge, and turns that let the network be polled (`d87067ae`). Do the servers ride it out? | **The rush held for the first time.** Senders kept up, and 7,000 to 8,000 queries a second were answered. Refusals were 500 to 800 a second until 80 s and again at 90, and under 100 from 100 s. **The backlog collapsed.** |
| Undeclared panels that give way (`679c900d`), with 10 minutes of history. Does that end it? | Not shown. The judge's machine lost three cores to its host, and for 40 s sent a third of its pushes. **From a whole fleet that was that late, the cluster never recovered.** |

So the judge itself was part of the first run's failure, and probably of the earlier releases' runs at this size. How much is not known, as that build was not run again with the faster judge.
Its changes are to how it waits, collects garbage and parses, and to no check. The tester read both.

Loading the history took 161 to 294 s, with three quarters of all cores idle, and was slowest when one machine lost cores to its host. It is 128 pushes at a time, each of which waits for its ack.

## After

The question: with hosts that catch up also in a slow drain, does the whole day recover, and where does its time go now?

And then: what does the day cost without holding back slow drains, which was reverted?
