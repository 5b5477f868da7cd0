# Who waits, and what goes first

> Current. A rule sleeps until its step is computed, and no query waits for an order. Work rests for a backlog only by [rations](../queries/rations.md).

## The problem

On [the whole fleet's bad day](../../runs/where-the-bad-days-time-goes.md), pages took a minute and a half, and 760 queries on each server slept until a repair. Cores were idle meanwhile.
Three mechanisms each kept somebody waiting for somebody else.

- **Rules polled.** A rule was tried once its hosts were complete. Its step was computed up to 4 s later, so it was refused three to seven times for each decision, and each try asked other servers.
- **Queries [ordered repairs](ordered-repairs.md),** and slept until every shard had filled the order.
- **Everything rested for a backlog.** While late samples waited for cores, new steps and rules ran for a quarter of the time, and repairs for a tenth.

## Rules sleep

A writer publishes how far its new steps have come, as `slabs.Stepped`. That goes to the other replicas in the stream of slabs, and to mirrors in their feed, so the scheduler reads it locally.
The rules that wait for the same hosts and step share one look at it. They then cut where the step was computed, or where their hosts became complete if that is later. So a backlog that arrives meanwhile costs them nothing.

| choice | why |
| --- | --- |
| It has a position as well as a time | If much of a shard is late, a view is held back until its own hosts have come. A time alone would wake those rules too early |
| Rules of a plan with under 1,000 views do not sleep | Such a writer computes a step as soon as it is asked for. They would otherwise wait up to 4 s for other rules' hosts |
| A rule asks after 10 s in any case | Asking is how a replica learns that it has missed a step |
| A step that fails all the same is tried again, ever more rarely | An exact query can be refused, and an owner can be a moment behind the one that feeds the mirror. `vouch_rule_retries_total` counts these |

## No orders, and no rests

Now that [a reader mends](mending.md), it cuts at the newest position and reads. Orders, the wait for them, refusing at once and all the rests are gone, with two of the writer's six kinds of work.
Only a reader with too much to mend still waits for a round. Prefetching leaves out the queries whose hosts are sending a backlog, since it would mend for nobody.

New steps have the greatest weight in [the one queue](../queries/one-queue.md), and keep their turns when crowded cores take those of other work away. Before, a rush of queries could halve them.

## Mends must not starve what ends them

With the rests gone, `backlog.yaml` collapsed as [the first design](one-writer.md) had. Mends took 37% of the cores and rounds 4%. A round of a third of a core-second took 23 s, so each mend had more to do, and the backlog stopped shrinking.

| change | why |
| --- | --- |
| A draining host has one entry a second in the change log, and a mask passes over runs of later pieces | Searching the log fell from 13% of the cores to 4% |
| On crowded cores every mend takes turns, and rounds keep theirs | Go shares cores among goroutines. A round can only go first if the others sleep. Rounds fell from 23 s to 6 |
| A mend that takes turns gives up its query's pass, and behind a mirror comes again in a request of its own | It would otherwise hold up every query, also those on other hosts. With turns alone, a hundred times as many panels were refused |
| A rule's mend is in the class of alerts, which keeps its turns too, and has its own requests to mirrors | At full size, nearly all of the rules' workers waited behind people's mends |
| Once a mend has stood in line for 2 s, further readers wait for a round, which then rests less | At full size up to 3,000 mends waited on a server, while its writers rested for two thirds of the time |
| A rule cuts where its step was computed, even if the scheduler has looked a moment later | Any later cut has all the draining hosts to mend |
| Rechecks wait for up to a minute while a backlog comes in | They would be mended, and revised again |

## Acknowledgements

A gateway puts many senders' pushes into one request. If one was late, all waited up to 200 ms for every server to have it, and with a limping region nearly every request has one.
They now wait 20 ms, unless most are late. We did not time that by itself. [Long work also lets messages in](../queries/standing-back.md).

## Convoys

We meant to pace a backlog in its [convoys](../../bugs/open/a-backlog-sustains-itself.md). The run at full size showed the opposite need. The gateways carried 150 to 280 pushes a second where the fleet made 375,
with half of the pushes waiting for a convoy, while applying them took half a core of each server. A sender's queue has one push in flight, so each wait lowers its rate.

A model showed why: eight senders of 16 queues, 50 s behind, with 1.4 s of samples in a push. Each push takes a random time to reach the gateway. These are the seconds that they were behind after 40 s, in one run each.

| verdicts take | mean delay on the way | no convoys | wait for the last convoy, then half as long | **now** | a quarter, not an eighth |
| --- | --- | --- | --- | --- | --- |
| 0.5 s | 50 ms | 0 | 15 | **5** | 8 |
| 0.5 s | 200 ms | 17 | 48 | **31** | 35 |
| 0.9 s | 200 ms | 43 | 63 | **51** | 54 |
| as long as short cores need | none | 60 | 0 | **0** | 0 |
| the same | 200 ms | 60 | 27 | **30** | 27 |

A push now waits for the convoy under way only if it is ahead of that, or if verdicts are so slow that only cheaper requests can help. Otherwise it waits for an eighth of their time.
Convoys still cost a sender something where cores are not the limit, so servers still say when they are `pressed`. That word now only starts convoys, stops hedges, exempts late pieces from their quota, and has answers wait for a sender that is held back.

## Runs

    ONE_URL=1 tools/bench/run DAY vouch=BIN,4 -- --senders 500 --ruler --brief 0.98 --scale SCALE

Four servers, the gateway and the judge shared four cores of a machine whose other cores were busy. **Each row is one run,** and each build also has other changes. No checked value was wrong, and no sample or page was lost.

| `bad-day.yaml` at 0.06 | refused tries for each decision | pages, p99 | panels refused as overloaded | recovered after |
| --- | --- | --- | --- | --- |
| `4f36dc75` | 6 | 23 s | 3,931 | never |
| rules sleep, and nothing else | 0.2 | 8.9 s | 1,807 | 14 s |
| with mends, and no orders or rests | 0.01 | 11.5 s | 2,730 | never |
| with [catching up](catching-up.md), [held views](held-views.md) and mends in turns | 0.002 | 5.7 s | 0 | 14 s |

So deleting the rests lost by itself: the backlog then took 50 s to drain, and not 15.

The first build and `2b2324de` then ran alternately, twice each, for 175 s. **They do not repeat that last row, and show no gain in pages or recovery.** The machine's other load fell meanwhile.

| in the order of running | old | new | old | new |
| --- | --- | --- | --- | --- |
| refused tries for each decision | 5.0 | 0.00 | 4.3 | 0.00 |
| pages, p99 in s | 11.0 | 7.9 | 7.5 | **12.3** |
| panels refused as overloaded | 3,458 | 979 | 1,274 | 408 |
| dashboards that were open all along, p99 of the worst minute in ms | fails | 831 | fails | 489 |
| recovered after, s | 12 | **15** | 10 | **11** |

| `backlog.yaml` | scale | panels refused as overloaded | the backlog |
| --- | --- | --- | --- |
| mends and catching up | 0.06 | 2,246 | stopped shrinking |
| a shorter change log | 0.06 | 54, and dashboards took 11 s | stopped shrinking |
| mends in turns | 0.06 | 5,399 | shrank three times as fast |
| mends aside, and in their own requests | 0.035, with 250 hosts a sender | 0, but for 20 s dashboards took up to 13 s | was in after 25 s |
| rules keep their turns | 0.045, likewise | 117 | was in after 30 s |

**A server's death** in the rush, with no region dark, failed no dashboard at 0.06. The p99 of its ten seconds was 47 ms, and 154 with those opened later. Rules were decided 0.7 s later for one step, and binding the new writers' programs took 0.8 core-seconds. So we built no standby writer.
**`blackout.yaml`** at 0.08, where calm takes half of the cores, was back 61 s after the servers. The cores were full throughout: about 15 s of replaying the logs, 30 s of backlog and 15 s of first loads. We changed nothing for it.

## What stands in the way

- **The whole fleet does not pass.** In the last run that we read, before rules kept their turns, they were decided in 3 to 4 s throughout the rush, on average. After the region's return that was 11 to 34 s, readers mended 40,000 hosts a second, and most panels were refused.
  Finding who is missing and what to withhold then took as much as all evaluating of new steps and rounds.
- **Nothing paces a backlog for the readers' sake.** It takes what its senders' round trips allow. Where that fills the cores, dashboards that must mend take seconds.
- **A rule whose hosts are late mends all that have returned.** Its readings, and the rules of one view, [now share that](readers-in-a-drain.md).
- We weighed leaving a step unrepaired until its live hosts have all come, and not computing it before. The first moves the work to the rules' mends, and the second reads each host up to four times. Neither was built.
