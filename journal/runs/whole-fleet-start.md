# Getting the whole fleet to start

> Why the whole fleet could not catch up, though calm had become cheap.

**The problem.** `fleet.yaml --senders 1000 --ruler` had [never given a figure](first-days-with-one-writer.md). Its senders begin a minute or two behind, since the history takes that long to load.
So every run starts with a backlog of the whole fleet, just as the plan is declared. No small run showed that, because a small history loads in seconds.

Each row is one run of three servers and a gateway, with 8 minutes of history. Other work shared the 32 cores, at a load of 60 to 100.

| build | what it had | result |
| --- | --- | --- |
| `d8b5a065` | tables, kernels | Five minutes after the history, the judge was still not measuring, on 22 cores. A server's heap was 6.8 GB. |
| `cc9e67c9` | [slabs](../decisions/summaries/slabs.md), [flat programs](../decisions/summaries/flat-programs.md), [lockstep](../decisions/ingest/applying.md), [rules in batches](../decisions/alerts/rules-in-batches.md) | **Worse.** Ingest ran at half the live rate, 34,000 producers were absent, and a server took 10 GB. |
| `7e5448cb` | the changes below | It caught up within two minutes. Over 60 s: 10.8 cores, 21.4 GiB, a dashboard p99 of 688 ms, and pages within 4.9 s. Every checked answer was right. |

**The wrong guess** was that a cheaper calm would be enough. The second build was much cheaper in calm, but being late still made work of its own:

1. The gateway let 40 of 704 queues send at a time, which alone kept the fleet behind ([gateway](../decisions/ingest/gateway.md)).
2. A shard took pieces by their producer's recent bytes, so a scrape's 16 pieces went into 16 records, and all pushes ended together.
3. Queues that were unequally late made each scrape an absence of its own, with a new catalog ([applying](../decisions/ingest/applying.md#being-behind)).
4. A late piece emptied its producer's samples in memory, and the next step read them all from the raw store again.

These were changed together, and the whole fleet was run only once after. The entries that are linked have what each gained at a small scale.

A sender's queue has one push in flight, with 0.94 s of samples. So a backlog drains at 0.94 s divided by the mean ack, however many cores are idle, and a push waits for the slowest of its shards.

## On a quiet machine, beside the peers

`c0f5fe0d` took turns with `58391f9b` and the peers, three times, on 32 cores of an AMD EPYC. All had `--senders 1000 --history 8m`. Every checked answer of `c0f5fe0d` was right.
At an eighth, two or three targets ran side by side on nine cores each, and Prometheus on eleven. The peers had two stages in each run.

| | cores | GiB | dashboard p99 in the worst minute, ms |
| --- | --- | --- | --- |
| the whole fleet, three servers | **13.9, no figure in 420 s, 16.9** | 19.5, 20.3 | **365, 791** |
| an eighth, three servers | 2.3, 2.1, 2.1 | 2.9 | 17, 14, 14 |
| an eighth, one server | 1.2, 1.1, 1.1 | 1.4 to 1.6 | 14, 12, 14 |
| an eighth, three servers of `58391f9b` | 7.5, 6.4, collapsed | 6.4, 5.8 | 204, 182 |
| an eighth, VictoriaMetrics with vmalert | 5.7 to 8.5 | 3.0 to 3.3 | 128 to 4,000 |
| an eighth, Prometheus with an offset of 15 s | 6.3 to 9.2 | 3.4 to 3.9 | 37 to 875 |

So the whole fleet did worse than in its first run above, and we do not know why. The machine's host withheld cores during the run without a figure, the collapse, and the peers' worst run.
VictoriaMetrics was near its nine cores, so its latency says little. Even with its offset, 4 to 13 of Prometheus's 40 checked answers in a stage were silently partial.

## What the slow dashboards waited for

We put timers around each stage of a query, and ran half the fleet on 13 quiet cores. It took 4.5 cores, and its worst minute was 497 ms. But eight of its nine periods of ten seconds had a p99 of 15 to 43 ms.
All 165 dashboards of over 100 ms came in the four seconds after a depot that was cut off had returned, which also had a step, two checkpoints, three collections and the end of an execution trace.

| most of a panel's time, if that was over 100 ms | panels |
| --- | --- |
| waiting for a pass | 826 |
| waiting for a round of repairs | 523 |
| waiting for another viewer of the panel | 40 |
| anything else, such as an echo or a second attempt | 77 |

**The passes were a convoy.** A refresh takes 0.15 ms, and a server had three passes. Installing a step takes the shard's lock once for each view, and a reader that met it waited 10 to 20 ms for a core afterwards, with its pass.
Now a read locks only its own view, there are eight passes for each core, and a query orders its own repairs. A checkpoint also held a shard's log for 120 to 300 ms. At 0.4 of the fleet it still did for about 100.

**Wrong guesses.** We had suspected the garbage collector and the judge. Goroutines spent under 10 ms of each collection on assisting it, and the judge was 7 ms late at its p99. Collections do take a seventh of the servers' time. Half of the garbage came from submitting batches.
We also thought of holding a late sample's ack until it is repaired, so that no query need wait. A sender's queue has one push in flight, so that would have slowed every backlog about threefold.

`teams.yaml` at 0.4 took 4.3 cores on the same build, which is 1.2 times the fleet for its size, and its worst minute was 55 ms.

A step took 90 µs a host in `BenchmarkStep`, and its profile is flat. All steps are a twentieth of the cores, so we left it.

Twelve servers gave no figure for the whole fleet in eight minutes at `6404b27c`, and we did not find out why. Once queries ordered their own repairs, they started within seconds with a quarter of the fleet.
That run of 45 s took 3.9 cores and 7.4 GiB, with a p99 of 41 ms. System calls were a seventh of the time, the scheduler an eighth, and collections another eighth.
