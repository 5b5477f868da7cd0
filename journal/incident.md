# Staying fast while a region is dark and everybody comes to look

With [summaries out of the log's way](summaries-as-a-cache.md), the cluster kept its samples in the judge's `incident.yaml`, but still failed half of the dashboards and did not recover.
We followed the profile through six changes, of which the largest were to bound what queries compute for themselves, and to repair a backlog in one pass.
No dashboard fails now but as `incomplete`, and the p99 of all of them, first loads included, was 0.12, 0.15, 0.23, 0.69 and 2.7 s in five runs.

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

Two more runs, with reads waiting longer for a late step as in [whole-fleet.md](whole-fleet.md), gave 124 ms and 2.7 s, with 21 and 90 ms for rules and 247 and 694 ms for acks. The second was on a slower machine,
which other work shared in its last seconds. On three machines of 3 cores, the last version had a p99 of 2.5 s, with 46 ms for rules and 329 ms for acks, and no failures.

1. **The first answer is the backfill.** A new dashboard was scanned by the exact path at each refresh until it was learned, and then once more. Now it is scanned once.
2. **A rate's timing is worked out once for a scrape.** Prometheus's `rate` was 23% of a server in the rush. The series of one scrape share their timestamps, so all that is left for each is a subtraction and a product, with the same bits.
3. **Queries take turns at computing.** When the background fell behind, every query made its own step, on each of three servers and with nothing shared. The background then got 7% of the CPU, and never caught up.
4. **A subquery's windows count in its estimate.** One query, `stddev_over_time(rate(...)[20m:5s])` over 180,000 series, passed for cheap, borrowed the spare cores, and was then learned. It alone kept the machine full to the end of the run. It is now refused at once.
5. **A backlog is repaired in one pass, and viewers share a cut.** Each step was a run with a position of its own, so two minutes of a host's backlog were read up to 24 times over. Sound runs are now brought to one position, and repaired together.
   And the 70 viewers of one panel each waited for its cache, took a newer cut, and so needed another repair. Those that wait now take the cut of the one before them, if it was fixed after they came.
6. **A rush gets room for its garbage, and small reads wait for the next step.** We made these together, with a limit on the repairs that go with one step, and have not told their shares apart.
   The room costs memory: the incident's peak rose from 6.9 to 8.7 GiB, and that of `fleet.yaml` from 3.2 to 4.0.

## What did not help

| tried | p99, against 2.8 and 3.9 s |
| --- | --- |
| The background leaves repairs until a flood of late samples has ebbed, and then makes them all | 7.5 s |
| The same, and costly reads wait for the ebb too (`6321404`) | 3.0 s; 10.4 s |
| The background repairs only the last 20 s | 5.9 s |
| Four cores for each server's runtime, in place of eight | 11.1 s, against 11.2 before change 5 |

## What is left

The tail is the ten seconds in which the dark region's backlog arrives, and the machine is full. A sample that has been acknowledged must be in the next answer, so each panel that is read then pays for a repair.
The dashboards that were open before have a p99 of 79 to 88 ms for a depot and 176 to 872 ms for a service, against an aim of 50. Acknowledgements miss their 250 ms in the same seconds.
The next thing to try is repairing by producer: one read of a host's backlog for all the views that are being watched, with the queries waiting on that, in place of one read for each view.

## Another incident

`tools/judge/workloads/flapping.yaml` is our own. A third of the hosts are late by turns, new dashboards open, and one server is killed and another frozen. Through the gateway's URL, no dashboard failed, and the p99 was 20 ms.
The ack p99 was 2.8 s, since a late sample waits for a dead server's lease to run out. Asked directly, as by a client that does not move on, the p99 was 17.6 s.
