# Getting the whole fleet to start

**The problem.** `fleet.yaml --senders 1000 --ruler` had [never given a figure](first-days-with-one-writer.md). Its senders begin a minute or two behind, since the history takes that long to load.
So every run starts with a backlog of the whole fleet, just as the plan is declared. No small run showed that, because a small history loads in seconds.

Each row is one run of three servers and a gateway, with 8 minutes of history. Other work shared the 32 cores, at a load of 60 to 100.

| build | what it had | result |
| --- | --- | --- |
| `d8b5a065` | tables, kernels | Five minutes after the history, the judge was still not measuring, on 22 cores. A server's heap was 6.8 GB. |
| `cc9e67c9` | [slabs](slabs.md), [flat programs](flat-programs.md), [lockstep](applying.md), [rules in batches](rules-in-batches.md) | **Worse.** Ingest ran at half the live rate, 34,000 producers were absent, and a server took 10 GB. |
| `7e5448cb` | the changes below | It caught up within two minutes. Over 60 s: 10.8 cores, 21.4 GiB, a dashboard p99 of 688 ms, and pages within 4.9 s. Every checked answer was right. |

**The wrong guess** was that a cheaper calm would be enough. The second build was much cheaper in calm, but being late still made work of its own:

1. The gateway let 40 of 704 queues send at a time, which alone kept the fleet behind ([gateway](gateway.md)).
2. A shard took pieces by their producer's recent bytes, so a scrape's 16 pieces went into 16 records, and all pushes ended together.
3. Queues that were unequally late made each scrape an absence of its own, with a new catalog ([applying](applying.md#being-behind)).
4. A late piece emptied its producer's samples in memory, and the next step read them all from the raw store again.

These were changed together, and the whole fleet was run only once after. The entries that are linked have what each gained at a small scale.

A sender's queue has one push in flight, with 0.94 s of samples. So a backlog drains at 0.94 s divided by the mean ack, however many cores are idle, and a push waits for the slowest of its shards.
