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

## After: `1be4f259`

The question: with hosts that catch up also in a slow drain, does the whole day recover, and where does its time go now? This build held back slow drains, which [was then reverted](../decisions/summaries/catching-up.md#slow-drains).

**50% of the dashboards failed, and the cluster recovered 178 s after the last fault.** The aim is 45 s. Pages took 5.6 s at the median and 60 s at p99, and none was lost or false.
No checked answer was wrong, of 400, and no sample was lost or doubled, of 12.5 million audited. The servers took a mean of 31 cores, where the aim is 26. One lost 1.8 of its 8 cores to its host throughout.

| phase | took | the limit | times the limit |
| --- | --- | --- | --- |
| loading the history | 275 s | 11 s | 25 |
| building the plan | 8 or 14 s, and declaring `bridge` the other | 3.4 s | 2 to 4 |
| calm | 16.5 server cores; a dashboard in 25 to 34 ms, and the slowest 1% in 95 | 2.2; 6 ms | 7; 5 |
| the opening | 45 s until under 3% of dashboards failed, of which 15 s are the workload's own | 0.5 s | 60 |
| the rush, from 90 s | 31 server cores; 95 to 148 ms, and the slowest 1% in 0.5 to 3.6 s | 4; 6 ms | 8; 20 |
| the backlog | 142 s | 2 s | 70 |

| dashboards | calm, -10 s | dark, 20 s | opening, 45 s | rush, 90 s | backlog, 140 s |
| --- | --- | --- | --- | --- | --- |
| failed, % | 0.0 | 0.0 | 32.6 | 0.8 | 81.2 |
| rightly incomplete, % | 0.0 | 2.4 | 14.0 | 33.1 | 0.6 |
| p50 in the worst 10 s, ms | 34.4 | 32.4 | 263 | 148 | fails |
| p99 of those open all along, ms | 95.4 | 87.5 | 1,908 | 3,627 | fails |
| p99 of all, ms | 95.4 | 87.5 | fails | fails | fails |
| scrapes not yet acknowledged, thousands | 7.2 | 31.9 | 105 | 155 | 169 |

| all servers | calm, -10 s | dark, 20 s | opening, 45 s | rush, 90 s | backlog, 140 s |
| --- | --- | --- | --- | --- | --- |
| cores: Vouch | 16.5 | 19.8 | 35.7 | 31.1 | 40.5 |
| cores: the rest, mostly the network | 4.8 | 2.4 | 5.0 | 6.0 | 5.2 |
| cores: taken by the host | 3.3 | 3.8 | 6.6 | 3.8 | 4.4 |
| cores: idle, with a disk busy | 0.5 | 0.5 | 0.4 | 0.3 | 0.1 |
| cores: idle | 37.5 | 36.3 | 15.6 | 21.6 | 13.6 |
| MB/s sent | 78.3 | 88.2 | 212 | 294 | 133 |
| packets sent again, a second | 4.7 | 13.4 | 275 | 314 | 177 |
| MB/s written | 90.6 | 76.9 | 73.1 | 67.6 | 60.2 |
| a disk was busy, % | 10.9 | 12.6 | 13.7 | 10.0 | 7.2 |

| the servers' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 90 s | backlog, 140 s |
| --- | --- | --- | --- | --- | --- |
| garbage | 1.3 | 1.5 | 2.8 | 2.6 | 3.2 |
| summaries | 1.3 | 3.7 | 11.9 | 7.5 | 11.2 |
| rules | 0.9 | 2.6 | 1.7 | 1.5 | 1.8 |
| exact | 0.1 | 1.1 | 3.1 | 4.3 | 0.6 |
| queries | 1.5 | 3.4 | 5.7 | 5.5 | 10.2 |
| for peers | 0.9 | 0.9 | 2.9 | 2.1 | 4.7 |
| ingest | 6.2 | 2.5 | 2.4 | 2.3 | 4.7 |
| log | 1.5 | 1.2 | 1.2 | 1.2 | 0.8 |
| HTTP | 1.0 | 1.1 | 2.2 | 2.2 | 2.2 |
| waking | 1.2 | 1.1 | 1.2 | 1.4 | 0.6 |
| other | 0.7 | 0.6 | 0.7 | 0.6 | 0.5 |

| all gateways | calm, -10 s | dark, 20 s | opening, 45 s | rush, 90 s | backlog, 140 s |
| --- | --- | --- | --- | --- | --- |
| cores: Vouch | 2.3 | 2.1 | 2.9 | 3.1 | 3.2 |
| cores: the rest, mostly the network | 1.1 | 1.1 | 2.0 | 2.0 | 2.1 |
| cores: taken by the host | 0.2 | 0.4 | 0.5 | 0.8 | 0.3 |
| cores: idle | 4.3 | 4.3 | 2.6 | 2.1 | 2.4 |
| MB/s sent | 48.6 | 48.8 | 138 | 208 | 82.9 |
| packets sent again, a second | 4.4 | 7.2 | 407 | 1,117 | 125 |
| a disk was busy, % | 0.0 | 0.6 | 0.0 | 0.0 | 0.0 |

| the gateways' cores, by work | calm, -10 s | dark, 20 s | opening, 45 s | rush, 90 s | backlog, 140 s |
| --- | --- | --- | --- | --- | --- |
| garbage | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| queries | 0.4 | 0.4 | 0.8 | 0.9 | 0.7 |
| ingest | 0.9 | 0.8 | 0.8 | 0.8 | 1.0 |
| HTTP | 0.6 | 0.6 | 1.0 | 1.0 | 1.2 |
| waking | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |

| queries on a server that wait for | calm, -10 s | dark, 20 s | opening, 45 s | rush, 90 s | backlog, 140 s |
| --- | --- | --- | --- | --- | --- |
| another viewer | 0.0 | 0.0 | 46.7 | 11.1 | 291 |
| the gate | 0.0 | 0.0 | 8.7 | 5.0 | 102 |
| an exact slot | 0.0 | 0.0 | 15.1 | 7.9 | 4.7 |
| a peer | 1.1 | 0.1 | 28.5 | 19.3 | 178 |
| a lease | 6.1 | 5.7 | 43.6 | 28.4 | 97.6 |
| a step | 0.0 | 0.0 | 0.0 | 0.0 | 1.9 |
| a core | 0.1 | 0.2 | 194 | 19.4 | 94.0 |

| seconds until a server, to 5 s | half | 90% | the last | which was last |
| --- | --- | --- | --- | --- |
| had built the plan | 30 | 30 | 30 | server-0 |
| stopped refusing the rush, from 45 s | 62 | 82 | 82 | server-5 |
| took no more samples than in calm, from 140 s | 142 | 142 | 142 | server-5 |
| stopped refusing, from 140 s | 147 | 152 | 152 | server-6 |

Calm's 6.2 cores of ingest are not traced. The other runs had 2.7 to 3.2, and this one has 2.5 from 20 s. [Rarer collections](../decisions/storage/rarer-collections.md) halved garbage's cores, and raised the servers' memory in calm from 30 GiB to 40. The day's peak was 17 GiB a server, of 26.

**The tail is short, and the work is the cause.** The last server ends within 5 s of the median in the backlog, since every push and every query needs them all. In the opening it was 20 s later, and was not the one that lost cores.

## What stands in the way

- **The backlog drains at the speed of its acks.** The dark region's 128 queues have one push in flight each, and make 140 a second themselves. At 0.5 s a push they gain about 100 a second on a backlog of 16,000. Draining in 30 s needs acks of 0.19 s.
  Applying the logs takes 4.7 cores meanwhile, and its goroutines are mostly idle. Half of the waiting submissions are in the log, and half wait for the other servers to have seen a late sample.
- **Acks are slow because readers fill the cores, and readers are dear because the drain lasts.** Queries take 10 cores and refuse half of what comes. Most of that follows 7,000 hosts whose absences change with each piece: the roster's scopes and coverage took 216 of 1,216 core-seconds in the sixth run.
  Summaries take 11. Nothing paces either side for the other. The cluster came back only when the rush's dashboards had closed, at 240 s.
- **A slow drain passes for a usual delay,** and its hosts then no longer catch up together.
- **A whole fleet that is a minute late does not recover** under the rush's load. That was shown twice by accident, when the judge's machine was short of cores.
- **The opening refuses 1,400 to 1,800 dashboards every 10 s for 40 s,** with 15 cores idle. A viewer waits 2 s for a first load, and all of them wait for the slowest of 16 writers.
- **The judge takes minutes to explain tens of thousands of refusals** once hosts can be catching up: 4 minutes 40 in this run.

## Without holding back slow drains

The question: what does the day cost on the code that was kept?

This is `56d1c095`, on the same machines. **43% of the dashboards failed, and the cluster recovered after 150 s.** That counts those rightly refused as incomplete: 32% failed otherwise, against 78% before and 40% in the run above.
Pages took 5.3 s at the median and 75 s at p99, and none was lost or false. No checked answer was wrong, of 400, and no sample was lost or doubled, of 14 million.

| from, s | 0 | 40 | 50 | 60 | 70 to 110 | 120 | 140 to 240 | 250 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| failed without excuse, in each 10 s | 0 | 282 | 1,105 | 721 | 75 to 307 | 15, then 0 | 1,440 to 4,396 | 1, then 0 |
| p99 of those open all along, ms | 68 to 398 | 157 | 611 | 778 | 478 to 3,482 | 505, 438 | fails | 456, falling to 73 |

So holding back slow drains showed no gain here. With one run each, on machines that lost up to two cores to their hosts at different times, that does not show a loss either.
The judge took nine minutes to explain the refusals. Its records were not fetched, so this run has no table of cores.

All nine runs together held 80 cores for 128 minutes.
