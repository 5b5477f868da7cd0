# Staying fast while a region is dark and everybody comes to look

> Current. A dark region, a rush of viewers and a backlog, change by change.

With [summaries out of the log's way](../summaries/summaries-as-a-cache.md), the cluster kept its samples in the judge's `incident.yaml`, but still failed half of the dashboards and did not recover.
We bounded what queries compute for themselves, had all computing take turns with the cheapest first, and let returning hosts catch up a few at a time.
With 8 cores for our processes, the p99 of all dashboards, first loads included, is now 51 to 54 ms; on crowded machines it is still 0.1 to 5 s.

## The first round

Each run is one eighth of the fleet with `--brief 0.9`, on a virtual machine of 8 cores that three servers, the gateway and the judge shared. The machines differ, and so do runs on one.
No run gave a wrong answer or lost a sample.

| after | dashboards that failed, other than as `incomplete` | p99 of the rest | of rules | ack p99 | cores |
| --- | --- | --- | --- | --- | --- |
| `50974e4`, from the outside trials | 44% | 10 s | 1.5 s | 69 s | |
| summaries as a cache | 38% | 29 s | 27 s | 7.6 s | 6.5 |
| 1 to 3 | 43% | 29 s | 28 s | 1.9 s | 5.9 |
| 4 | 0.4%; 0.8% | 11 s; 11 s | 300; 353 ms | 626; 484 ms | 3.1; 2.9 |
| 5 | none | 2.8 s; 3.9 s | 78; 110 ms | 411; 387 ms | 2.7; 2.7 |
| 5, on a slow machine | one | 21 s | 4.4 s | 776 ms | 4.0 |
| 6 | none | **146; 230; 686 ms** | 27; 32; 45 ms | 362; 352; 450 ms | 2.6; 2.6; 2.8 |

Two more runs, with reads waiting longer for a late step as in [whole-fleet.md](../../runs/whole-fleet.md), gave 124 ms and 2.7 s, with 21 and 90 ms for rules and 247 and 694 ms for acks. The second was on a slower machine,
which other work shared in its last seconds. On three machines of 3 cores, the last version had a p99 of 2.5 s, with 46 ms for rules and 329 ms for acks, and no failures.

1. **The first answer is the backfill.** A new dashboard was scanned by the exact path at each refresh until it was learned, and then once more. Now it is scanned once.
2. **A rate's timing is worked out once for a scrape.** Prometheus's `rate` was 23% of a server in the rush. The series of one scrape share their timestamps, so all that is left for each is a subtraction and a product, with the same bits.
3. **Queries take turns at computing.** When the background fell behind, every query made its own step, on each of three servers and with nothing shared. The background then got 7% of the CPU, and never caught up.
4. **A subquery's windows count in its estimate.** One query, `stddev_over_time(rate(...)[20m:5s])` over 180,000 series, passed for cheap, borrowed the spare cores, and was then learned. It alone kept the machine full to the end of the run. It is now refused at once.
5. **A backlog is repaired in one pass, and viewers share a cut.** Each step was a run with a position of its own, so two minutes of a host's backlog were read up to 24 times over. Sound runs are now brought to one position, and repaired together.
   And the 70 viewers of one panel each waited for its cache, took a newer cut, and so needed another repair. Those that wait now take the cut of the one before them, if it was fixed after they came.
6. **A rush gets room for its garbage, and small reads wait for the next step.** We made these together, with a limit on the repairs that go with one step, and have not told their shares apart.
   The room costs memory: the incident's peak rose from 6.9 to 8.7 GiB, and that of `fleet.yaml` from 3.2 to 4.0.

### What did not help

| tried | p99, against 2.8 and 3.9 s |
| --- | --- |
| The background leaves repairs until a flood of late samples has ebbed, and then makes them all | 7.5 s |
| The same, and costly reads wait for the ebb too (`6321404`) | 3.0 s; 10.4 s |
| The background repairs only the last 20 s | 5.9 s |
| Four cores for each server's runtime, in place of eight | 11.1 s, against 11.2 before change 5 |

## The second round

The tail was the ten seconds in which the dark region's backlog arrived. A sample that has been acknowledged must be in the next answer, so each panel that was read paid for a repair.
We had planned to repair by producer, once for all views. But the cost was in how often a host was repaired: all 800 advanced together, one push at a time, so every refresh evaluated all of them again.

These runs stop after 200 s, which leaves out the calm end and so raises every p99. From the second row on, the judge had a higher priority than the servers, since its own delays had been in the figures.

| after | p99 of all dashboards, ms | of a service's | of rules | ack p99 |
| --- | --- | --- | --- | --- |
| the first round | 4,506; 3,042 | 4,576; 3,417 | 206; 141 | 1,051; 632 |
| 7, with 48 senders at once | 350; 234 | 123; 129 | 43; 36 | 261; 316 |
| 7, with 24; with 96 | 696; 1,508 | 557; 1,328 | 73; 69 | 295; 475 |
| 8 and 9, with new steps ahead of all reads | 1,145; 481; 127 | | | |
| the same, with a third of the turns for each task in the background | 907; 472; 373; 150 | | | |
| the same, with half for reads and half for the background | 826; 416; 139; 100 | | | |
| 10 | 104; 127 | 47; 71 | 13; 19 | 128; 115 |

7. **Returning hosts catch up a few at a time.** The gateway sends the least late push first, so a host that has begun keeps the lead until it is done. Each host is then repaired once or twice.
   The price is that a returning host's first push waits for 10 to 25 s. The gateway holds nobody when the backlog is the cluster's own fault, or the wait would make those producers absent.
8. **All computing takes turns on half of the cores**, a millisecond at a time, and the task that has run least goes next. So one host's repair overtakes a first load, and nobody has to estimate a cost.
   This replaced two pools and a flag for urgent jobs. Our first two ways of favouring the background starved the reads at each step.
9. **The server starts its own garbage collections.** A trace showed all queries standing still for 150 ms, because Go had begun late and made them help with the marking.
10. **Less is computed twice.** Hosts of one kind share their binding to the plan. A repair reads its samples once, and a table that reads are repairing is left to them.

For `fleet.yaml`'s cores, a busy gateway now sends a request every 42 ms in place of 24, since the log's cost follows its records. That was a mistake for backlogs, which then took over 15 s.
At that point the gateway doubled its turns, and at 20 s it let everybody go. Whole runs then gave 191, 259, 546, 760, 1,448 and **25,091 ms**, and 2,778 on three machines, and 26 and 39 dashboards failed in the last two.
Backlogs are now spared that spacing, and those two limits come at 30 and 25 s.

[docs/performance.md](../../runs/past-runs.md#version-02-against-01) has the last runs.
Turns had a cost that we did not see: the fault suite's `rollout` showed small reads waiting behind a backfill. The smallest now take no turn, which those runs do not include.
Serving the least-served first favours every new task, so a read of 0.2 ms stood behind the first slices of 200 heavy panels a second. Our first guess, the doubled threads, was wrong: builds from before those failed too.
With the fix, `rollout` had a p99 of 19, 19 and 19 ms, against 276 and 27 without. We feared for the incident, whose many small repairs now run unchecked, and ran it once with each build, side by side on 8 cores each:
all dashboards had a p99 of 29 ms against 45, rules 6 against 8, and acks 84 against 81. One pair shows no harm, but is too few to show a gain.

## What is left

**There is little slack.** Our processes need 2.5 cores on average, and about 6 in the rush and while the backlog returns. The bad runs were on machines whose host took one to three cores away in those seconds.
Then large reads wait behind small ones until the burst is over, and some wait for seconds before they are refused. Samples were still all taken, and every answer that was checked was right.
The next thing to try is a gateway that narrows its turns when the servers' reads are waiting. That needs senders who wait for longer than 30 s, or a refusal that they retry.

**`fleet.yaml` takes 0.55 of the old memory, where the aim was a half.** A server's live heap is about 690 MB, and no one thing is over 15% of it. Less room for garbage cost too many cores.
The next things to try are the gateway's room for garbage, which is some 130 MiB, and the roster's counts, which are 73 MB on each server.

**A zoom is not yet work already done.** A range function is shared by the views and grids of one job, and then forgotten. We did not keep it, because it is only 23% of a first load, and reading the samples is 55%.
A first look at another range or depot takes 0.1 to 1 s.

The limits on what a read may compute (`QuickWork`, `SmallWork`, `ShardWork` and `repairWork`) and `manyTables` remain. With turns, some of them are probably not needed.

## Another incident

`tools/judge/workloads/flapping.yaml` is our own. A third of the hosts are late by turns, new dashboards open, and one server is killed and another frozen. Through the gateway's URL, no dashboard failed, and the p99 was 24 and 25 ms in two runs.
The ack p99 was 76 and 102 ms, and the slowest took 1.6 s, since a late sample waits for a dead server's lease to run out. Asked directly, as by a client that does not move on, the first round's p99 was 17.6 s.
