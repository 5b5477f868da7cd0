# A slow server hands over, and a dead one is replaced

> Current. A slow server hands over, and a dead one is replaced.

With syncs of 0.8 s on one server of three, that server still led four logs after a minute, though the other two were a healthy majority. Only a write of over a second made it hand over, and a slow processor or link never did.
A dead server stayed a missing replica until somebody ran `vouch remove`.
Both are now verdicts in the placement, which every server reads, and which `vouch status` shows.

## Slow

Each server times three things, and sends them with its heartbeats: how late its timers fire, how long a write to the log takes, and the round trip to the quicker half of its peers.
Each is a mean over ten seconds without the worst two. A median would miss packet loss, which delays a third of the round trips by much and the rest not at all. A plain mean would take one freeze for slowness.

A server calls itself slow after three seconds beyond four times its peers' median, plus 20, 80 or 50 ms. It is well again after 30 s within half of that. Each relapse doubles that rest, up to 16 minutes,
so a disk that is slow only under work is tried five to eight times in the first hour. At most a third of the servers are slow or away. Beyond that, a slow one does its share.

| it led | how that follows the verdict |
| --- | --- |
| Raft groups | It is no stream's first owner |
| collectors' writes, and gateways' queries | It is left out of the list of servers, as one that is leaving is |
| summaries, and others' reads of its shards | It sorts last |
| rules | It says that it is not able |

| not built | why |
| --- | --- |
| a lower threshold for the log's stalled disk | It knows no peers, so with all disks slow the leads would circle. And gateways would go on writing through the slow server |
| each server judges its peers for itself | One with a slow link finds all the others slow, and they would not agree who computes a shard's summaries |
| counting late timers on a server that uses over half of its cores | That one is busy, and its work would overload the others in turn. The price is that a slow clock rate under full load is not noticed |

Three things failed on the way.

- With every lead handed over, 77% of acks still took over a second. The gateway had learned the new list, but each late reply from the slow server made it prefer that server again.
- A server that ran for 20 ms in every 200 took 21 s to hand over. Its own seconds were counted in timings, and its wait before passing a lead on in ticks, and both were stretched. The first now goes by the clock, and a slow server does not wait.
- The machine's kernel has no `netem`, so the test's slow link loses a fifth of its packets. A link that only adds delay was not tried on real processes.

The scenario `slow` now has each kind handed over within 20 s, and kept so. Through all three, the longest wait for an answer was 1.3 s, and for an ack 4.4 s.
A late sample's ack still waits for the slow server, which holds a lease.

## Dead

After `--replace-after`, 30 minutes by default, a server that neither sends heartbeats nor answers probes is *given up*. Its replicas move as in a drain, by the same planner and under the same rules.

**It is not removed.** A removed name can never return, and a StatefulSet brings back the same name for ever. So it stays a member, and gets its share back if it returns. The price is that it counts against the majority of all servers until an operator removes it.

- **Time counts only while somebody in its zone is up,** and while the observer reaches most servers. So the servers of a zone that comes back each get the whole time again. Every server counts for itself, so a change of leader loses nothing.
- **Room** is estimated by each server from the shards that it has: how many more of that size would keep it under its soft limit of memory, and leave a quarter of its data's size free on disk. Without that, the second server of a zone of two would be filled until it refused series.

Its first test found a bug in [zones](zones.md): giving a server up wiped every zone, and its shards went to the wrong ones.

## Who is alive

Moves, the status and the metrics now go by one `Health`, in which the server adds its probes and heartbeats to what the log knows. They used to differ for a few seconds after each death.
The log, the leases and the inventories keep [their own timeouts](quiet.md#who-is-alive), on which safety rests or which must work when the server's do not.
