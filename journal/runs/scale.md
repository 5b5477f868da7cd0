# Showing the fleet on real machines

> Showing the fleet on real machines.

A run of 40,000 real collectors takes billions of samples, which cannot be carried to one place to check the answers against.
So every sample is a function of its host, series and time, and only which scrapes were saved is recorded.
That record is 32 kB for 100 hosts and 15 minutes, and 4,532 answers were checked in 58 s.

**Problem.** 40,000 real collectors on 400 machines take billions of samples in a run. No record of those can be carried to one place,
yet answers have to be checked against them. And a run cannot spend half an hour on gathering history. The latest results are in [docs/scale.md](../../docs/scale.md), and those of version 0.1 in its history, as of `78dd8a2`.

## Samples that can be computed again

A value is a function of the seed, host, series and scrape, with no loop over the past, and nothing transcendental, whose last bit can depend on the processor.
A real scrape's timestamp cannot be computed, so the exporter gives its own. They lie up to 7 s *ahead*: one behind could be under a seal that the
collector had already given, and we would be causing the revisions that we then blamed on the servers. What remains to record is which scrapes were
saved. A log at each host's link has that, and 100 hosts' ledgers and timeline come to about 32 kB for 15 minutes. The oracle stores nothing, and checked 4,532
answers about 8,000 hosts in 58 s on six cores.

## History through the collector

A collector's partial counts only if its whole window came in its own epoch. History pushed through a gateway would leave the servers summarizing every
30-minute window for 30 minutes. So the exporter serves the history, twelve scrapes in one, while a plan of one query tells collectors to keep 30 minutes.
It took three attempts.

| attempt | what happened |
| --- | --- |
| all of `up`'s history in the first scrape; full pace while acks took under 0.7 s | 4,000 hosts loaded in 393 s, with the servers 75% idle: the fleet's burst alone made acks take 0.5 s. And **100% were repaired** for the whole run. Before its plan came, each collector trimmed `up` to six minutes, and so could vouch for nothing older. A local run with 4 minutes of history had not shown it |
| no history of `up`; full pace under 2.5 s, else two scrapes | 1.3% repaired on one machine. But 8,000 hosts saturated half of the shards, and some starved, as below. They loaded in 345 s, and 11% were repaired |
| one scrape at first, and more only once the last is acknowledged | 0.4% repaired, with 80 hosts. Run on one machine only, and not against saturated servers |

## What the rehearsals found in Vouch

- **The tail was the fleet's burst.** At a tenth, servers used 0.8 of 4 cores and the median was 8 ms, but the p99 was 133 ms. A probe on a server's own loopback
  was slow only from 0.3 to 1.5 s after each 15 s step, when all 4,000 batches with partials came within half a second. The spread was sized by the batches that a server
  *receives*, but it applies three times as many. With it three times as wide, and twice the fleet on twice the servers, the p99 away from faults was 76 ms and that of acks
  fell from 1,195 to 240 ms. Other things changed between those runs too.
- **Lightest first can starve.** While history saturated the servers, a collector that was turned away came back with a larger request, and was turned away again. Of one machine's
  100 hosts, about 8 waited over 170 s. They were not declared absent, so a query over the whole fleet was refused as `stale` for over three minutes. `1391a5b` answers that, and has not been run at this size.
- **Both rehearsals survived the four faults**, with a p99 over the whole run of 147 and 133 ms.
- **Cores did not scale freely.** Twice the load on twice the servers took 2.6 times the cores (2.50 and 6.43), and the median doubled. Three servers hold every shard, and six must ask each other.

## Can the checker fail?

The test in `tools/scale` spoils a real run's record in eight ways, down to one bit of a sum, and its ledgers in two. We also built Vouch with six of the fault suite's seeded bugs,
and gave each three minutes with 40 hosts and about 2,900 checked answers.

| bug | broken | by |
| --- | --- | --- |
| the absent are not named | 1,442 | `named` |
| nothing is withheld | 1,089 | `withheld` |
| a dead host is not repaired | 379 | `values` |
| cached points outlive a revision | 220 | `values` |
| the watermark ignores one host | 8 | `values` |
| the spool is not resent | **0** | |

The last had been built into the server and not the hosts, but thinking about it showed a real hole: the ledger began at the link, so a scrape that a collector took and never sent
looked like one that was missed. Now the exporter logs too. With the bug in the hosts and 160 of them, 52 promises broke, and none without it. The tenth ran before that check existed.

## Four answers that we cannot judge

At a tenth, four answers lacked a straggler's scrape that had been acknowledged 4, 9, 15 and 25 ms before the question was sent. But the ack was timed on one machine and the
question on another, and on the next cluster such clocks differed by up to 88 ms. Sixteen more fell in the 100 ms on the allowed side, at about the same density, which is what a
skewed clock would give. The first cluster was gone by then, so this is not proven.

A fixed allowance would hide a real fault of that size. Instead each machine now bounds its clock against the first server's once a minute, and an ack counts as earlier only if it is so
for certain. The fifth had no such answer. Its widest bound was 25 ms, so a briefer fault could still pass here; the fault suite, which has one clock, would see it.

## The first whole fleet

The first plan was 416 machines, with 100 hosts on each small one. The request for them waited 15 minutes and was refused. The second has the same cores in 64 machines,
with 800 hosts on each large one. Tried first on one machine, 800 hosts took 6 threads and 17 descriptors each, their supervisor 806 threads, and their audit 8 s.

It failed. At `bf87d72`, twelve servers held it for three minutes, on 27.8 cores, with a dashboard p50 of 19 ms and a p99 of 462: 598 ms in a step's first five seconds, 111 in the next, and 42 in the last.
Over the whole run 26% of panels were answered, and most rule steps were never decided. The power loss, the restarts and the cut-off depot came while nothing was being answered, and showed nothing.

![The first run of the whole fleet](scale-first.svg)

| at, s | what happened |
| --- | --- |
| 180 | The new plan's backfill took the spare cores. Dashboards and acks took seconds |
| 221 | Collectors had tried other servers, and kept the connections. Each server reached its limit of 20,000 descriptors |
| 240 | The log could not open its files, and nothing more was answered. Ten servers recorded their disks as damaged, so that a restart did not help |
| 479 | We restarted all with `--force-join`, on `23216d3` with that bound. Rebuilding the summaries took four minutes, in which almost no batch was taken |
| to the end | The collectors' spools did not drain, and queries were refused as `stale`. We deleted the plan at 819 s, and restarted with no room for summaries; four minutes after the run, seven hosts in ten were still behind |

This is what each step taught, as we wrote it then. [bursts.md](../decisions/queries/bursts.md) and [recovery.md](../decisions/ingest/recovery.md) have what was done about it.

**One query slowed the history sixfold.** The slowest shards took 118,000 samples a second, under twice the live rate. Three quarters of a server's time was `Shard.rebuild`, for the one
query that tells collectors to keep their window. A revision of a step that a collector has summarized rebuilds that step from every producer in the shard, and an overloaded shard
has many revisions. With a query that matches no series in its place, the same shards took 733,000: 17.6 million a second in all, on 24 cores. But that was half a mistake. A collector is sent only the slices
that match it, so most likely they all trimmed their windows, and that is why 100% were repaired. The tool still declares the first query, and the rebuild is as it was.

**We predicted the wrong risk.** From the fifth we expected 32-41 cores and feared the average. It was 28. What we had not listed was descriptors. A server has 3,300 collectors of its own, but when acks slow down they
try others, and keep those connections: one server had 19,950 from hosts. The smaller fleets could not reach the limit of 20,000 at all. `server/connections.go` now gives the port half of the limit,
and closes the connection that has been idle longest to make room. Refusing newcomers would have been simpler, but idle collectors would then shut out peers and queries. With it, servers
held 8,000-14,000 descriptors through worse than the rollout, and none ran out.

**The way back was worse than the fall.** After the forced restart, all 40,000 collectors had four minutes in their spools.

| what the servers had to do | samples a second for each shard; 62,500 arrive |
| --- | --- |
| backfill the whole plan, for four minutes | about 4,000 |
| keep the summaries, and refuse 4,000 queries a second | 40,000-140,000 |
| nothing else, with the plan's budget at one byte | about 350,000, replays included |

Even the last did not drain them. After four minutes, seven hosts in ten had not caught up. On one machine the median was 13 minutes behind, and falling further back. Servers used 2.5 of 5 cores. The causes that we saw, none of them fixed:

- A restarted server knows nobody's habit, so everything is bulk. The bulk window shrinks while records are slow to apply, as they are throughout a backfill.
- Each writer's queue was full at 16 MB, and there were seven `busy` verdicts for each `saved`. Inserting into that queue, a sorted slice, was a fifth of a server's time.
- Much of what got through seems to have been replays. One server's shards counted 131 million samples each, where under 60 million were owed, and in one short profile 30% of the time went on settling doubts from raw samples.

Deleting the plan did not shed the work either: the dashboards' queries were learned within 15 s. We think that a collector which is turned away must back off for much longer and resend less, so that few drain at a time. That is untested.

**The audit.** It waits for every host to be complete, which never came. So we cut all the links, and audited with a copy of the tool that does not wait, and that settles a host's unacknowledged scrapes
by their count, in order, where the tool asks for each. The counts and sums that it then requires are the same. Of 4,346 million samples none was lost or doubled, despite the forced join. What was still in the spools was not audited.

One answer at first failed `values`, 11,132 against 11,126, because we had stopped the first audit before it settled anything. One host of that depot had two scrapes saved and never
acknowledged. With those, all 1,485 pass. Only 405 of them were asked after the rollout began.

The same records gave the figures for the first three minutes, and the plot, in which we merged the marks of twelve servers' restarts by hand. The run took 273 core-hours.

## The second

This time we went up by halves, at the whole fleet's load for each server. The rehearsals had had only half of its load for each core.
We also put 1,000 hosts on a machine in place of 800. The four runs took 394 core-hours.

| | the first | the second, at `00591f7` |
| --- | --- | --- |
| loading the history | slowed sixfold by its one query | 217 s, with that query |
| producers that servers summarized, in health | 100% | 0.14% |
| the first plan's backfill | 169 s | 165 s |
| the first three minutes: p50 / p99, ms; cores | 19 / 462; 27.8 | 9.3 / 46; 20.6 |
| p99 in a step's first five seconds | 598 | 32-48 |
| the plan's rollout | collapse | ready after 16 s; p99 47 ms |
| all servers down for minutes | never recovered | every panel answered after 245 s |

**The tail is now pauses of single servers.** The report names the 20 slowest dashboards. At half the fleet, 17 of them came from three moments, each under a second long, and two of those were in the seconds where garbage is collected.
In the whole fleet, 16 were on one server of the twelve, at all seconds of the step. We did not find out why; it was not one that we profiled.

**A bound that was too short.** In the rolling restart, one server's backfill took over the two minutes for which it would forward its queries, and the p99 was 520 ms. We first blamed the next server's restart, which came 16 s later.
Its log set that right. The same bound is why, after an outage, all twelve call themselves ready at 135 s, long before they can answer.

**Scaling.** We expected the cost of asking peers to keep growing. It did not, from six servers to twelve: 0.08 and 0.10 of a core at both ends together. Collecting garbage doubled, and the heap went from 6.7 million objects
to 9.0 and 15.6 million. Applying samples, which is the same work at every size, took a fifth more at twelve, so some of the rest may be slower machines.

**The network figures were wrong.** In and out had always been exactly equal, which should have told us. The meter took the network device that had carried most since its machine started, and for the first ten minutes that was loopback.
It now leaves loopback out. The figures in the docs are from each run's last three minutes, when it had turned to the network, without the server that had lost power. The first run's 172 and 663 MiB/s are not to be trusted.

**An audit that ends.** Hosts that do not catch up are now cut off, counted and audited for what they delivered. On one machine, with four of 40 hosts' links left cut, the run ended by itself, named those four and audited all 40.
No run on real machines needed it.
