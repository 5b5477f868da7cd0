# A quiet cluster

> Current. Making more servers cost little by themselves.

Twelve idle servers took 2.1 cores, and 48 filled a machine of eight. Under an eighth of the fleet, the same work took 2.6 cores on three servers and 7.2 on twelve.
No rule of the log or the leases has changed. Routine messages now leave together, go only where they are read, and are cheap to read.
Twelve idle servers take 0.4 to 0.6 cores, where they took 1.3 to 1.5 on the machine of these runs.

**How we measured.** `vouch up --nodes 12 --shards 24`, with four threads a server, on a 32-core machine that other work kept at a load of 20 to 140. Figures are for all processes, from `/proc`, over 10 s.
CPU time follows that load by a tenth or so, and the counts of wakeups and writes hardly do. **No latency here is a quiet machine's.**

## Idle

An execution trace, counted by where goroutines block, told more than a profile. One server made 630 writes to the log's connections a second, 44 probes, and 2,600 waits.
A quarter of its time was Go's scheduler, and a fifth system calls. So the cost is in waking up and writing, whatever is written.

Each row adds one change to the row above. One run each, on four cores.

| | cores | threads woken a second | writes a second |
| --- | --- | --- | --- |
| before | 1.50 | 58,600 | 12,600 |
| heartbeats are binary, and a receiver decodes only its own echo | 1.20 | 51,700 | 12,500 |
| a shard's progress is reported only to its replicas | 1.15 | 49,200 | 10,200 |
| **beats** | 0.98 | 29,000 | 5,200 |
| **probes are rare in calm** | 0.73 | 21,000 | 4,600 |
| an inventory that repeats the last is not decoded | 0.60 | 17,200 | 4,100 |
| a probe looks for outages only if some server is not ready | 0.57; 0.54 | 18,500; 18,000 | 4,200 |
| an inventory's positions are binary; a probe does not list the cluster | 0.52 | 17,400 | 4,100 |
| a message that repeats an earlier one causes no write | 0.58 | 17,300 | 3,900 |

Two other runs of the first row gave 1.27 and 1.38, and another of the second 1.30, so binary heartbeats gain little until there are queries.
The last two rows are within the noise here. They were chosen from a profile of 48 servers, in which probes were a quarter, and decoding inventories a twentieth.

**Beats.** Chores wake at multiples of their period by the wall clock (`pause.Beat`), and routine frames wait 2 ms for each other. The lease's heartbeat, the log's report and the inventory
are then one write for each pair of servers, five times a second. All mirrors tick on the second, so their ticks share messages and syncs.
We first meant to build one message out of the three. That would have tied three packages together for the same number of writes.

**Probes.** A probe brings a peer's state and its clock, renews the lease on the rules, and shows that its HTTP port works.

| option | outcome |
| --- | --- |
| Every 4 s, as in the first prototype | A frozen peer holds forwarded requests for 5 s, and the rules' lease, which lasts 1.5 s, falls back on the log. |
| Move all of it into heartbeats | They cannot show a blocked HTTP port, and a server that is starting sends none. So probes would stay, as a second way to do everything. Not built. |
| **Every second in calm, and four times a second otherwise** | Kept. A heartbeat says whether all is well, and carries the rules' last edit. One that is 50 ms late or tells of trouble brings a probe at once, and so does a request that is passed to the peer. |

A killed or frozen peer is noticed as soon as before. A blocked HTTP port that nobody is using shows up to 0.75 s later.

| fault scenario, one run each | longest wait for an answer, before and after | for an ack |
| --- | --- | --- |
| `many-pause` | 0.91 s; 0.52 s | 1.39 s; 1.50 s |
| `many-no-http` | 0.62 s; 0.50 s | 6.3 s; 4.9 s |

## Echoes

Each query waits for [echoes from a majority](witnesses.md). That had not been measured above three servers, and was the largest cost of twelve: a fifth of their time, at only 160 queries a second.
Here each of twelve servers gets 200 trivial queries a second, at random moments. One run each, on four cores.

| | cores | writes a second | a query's p50; p99, ms |
| --- | --- | --- | --- |
| binary heartbeats, and none of the other changes | 3.20 | 76,300 | 1.4; 9 |
| a round wakes its queries once, and rounds are 5 ms apart | 2.60 | 41,100 | 3.5; 13 |
| with all the changes for idling | 2.45 | 33,900 | 3.7; 19 |
| all servers ask at the same moments. **No gain**, and dropped | 2.41; 2.42 | 34,000; 33,600 | 3.4; 20 and 3.6; 21 |
| **one server, the hub, asks for all** | 1.76 | 18,500 | 3.9; 17 |

Every echo used to wake every waiting query, which then asked for one more round. Three servers still ask at once, and fewer than six have no hub.

The hub only carries the others' heartbeats, so a lease rests on the same echoes as before, and nobody has to agree on who the hub is. A round takes 14 messages and two for each waiting server, where it took 14 for each.
It costs a second round trip. A server whose hub takes over 50 ms asks for itself, for the next 1.5 s. So the gain was lost on servers that were saturated, [until that wait followed the load](many-servers.md#echoes), and a hub that dies costs each server one wait of 50 ms.

On paper, a relayed heartbeat was at first taken like any other. That is safe. But one from a hub that was frozen for ten seconds looks like a pause of the receiver's clock, and would have ended every server's leases at once.

## Under load, and with 48

Twelve servers played 3% of the fleet through a gateway, for a minute. All 50 answers that were checked in each run were right.

| build | confined to four cores | the machine's load | cores | dashboard p50; p99, ms |
| --- | --- | --- | --- | --- |
| before | no | 29 | 3.54 | 6.5; 24 |
| before | yes | up to 390 | 2.87 | 43; 335 |
| without the hub and the idle table's last two rows | no | 118 | 1.98 | 16; 56 |
| all of it, and [one writer](../summaries/one-writer.md) and other work of the same days | yes | 67 | 1.69 | 14; 59 |

These latencies follow the machine's load, and do not show whether a dashboard has become slower. The table of echoes suggests about 2.5 ms.

With the limit of 16 members lifted, the third row's build ran 48 idle servers and 48 shards on 5.6 cores, at a load of 140. Late heartbeats then doubled its probes.

The limit is now 48. Beyond 16 peers, calm probes come every other second, and a probe's reply no longer formats every server's address. These ran in turn, with 48 shards:

| 48 idle servers | cores | writes a second | the machine's load |
| --- | --- | --- | --- |
| before | 4.75; 5.13; 5.34 | 40,100; 46,300; 48,800 | 35; 46; 73 |
| after | 4.70; 4.34; 4.26 | 43,700; 38,300; 37,500 | 42; 69; 72 |

The second build also asked who leads the placement's log only on that log's owners, which was a sixtieth of the profile. That was wrong and has gone: after a recovery, the leader may be no owner.

## Who is alive

We meant to work that out in one place, and did only part: heartbeats now decide when to probe. Three timeouts remain, because they answer different questions.
The log counts ticks, so that a frozen server does not blame its peers. The lease's silence is a promise that safety rests on. And an inventory expires by itself, so that a store that hangs is not believed for as long as its heartbeats go on.

## A CPU quota

A server doubles its threads during long queries. Under a quota they spend it early, and the kernel stops the whole process for the rest of the period. A server now has no more threads than its quota has cores.
One server with a quota of two cores played 3% of the fleet beside three clients of heavy queries, both builds at the same moment, once:

| | periods in which it was stopped | dashboard p50; p99, ms |
| --- | --- | --- |
| before | 15 of 438 | 13; 209 |
| after | 0 of 422 | 16; 138 |

Go rounds a quota up, and to at least two. So one below two cores, or with a fraction, can still stop a server that is fully busy.

## Not built

- **Raft's heartbeats on the beat**, 200 ms apart in place of 150. They are about a tenth of an idle cluster's writes, but grow only with the shards, and an election would come after four are lost and not five.
- **Replicas' ticks on the second.** Each reviews the roster, so all shards would take their cores at the same moment.
- **Mirrors' ticks every two seconds.** That takes a second from what a lease has to spare for an election.
- **One feed for each pair of servers.** With one or two shards a server, a pair has only about four. Under load, feeds are a fifteenth of twelve servers at 3% of the fleet, and their writes do not grow with it.
