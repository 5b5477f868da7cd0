# The log: etcd's Raft in place of JetStream

> Current. The log on etcd's Raft: a new identity for a doubtful disk, recovery, and both logs measured.

JetStream had become a private fork, with 15 `go:linkname`s, its files parsed by offset, and a recovery that could fork the log.
The log now runs on `go.etcd.io/raft/v3` through its public API, and a disk in any doubt simply becomes a new Raft member.
On the same load, three servers take 1.1 cores where they took 2.0, and the log is back 60 ms after a kill where it took 1.3 s.

Code: `internal/log`, starting with `consensus/doc.go`. The JetStream log is in the history, in the parent of the commit "log: etcd's Raft in place of JetStream". [log.md](log.md) describes it.

## Both logs, measured

Each pair ran at the same moment on one 32-core machine with one disk, which other work kept at a load of 60 to 140. CPU and tails follow that load, so compare only within a pair.
JetStream's first run is the commit before the change, and the others are `50974e4`.

**Whole servers.** The reference workload at an eighth, ingest only: 184,000 samples a second through a gateway, 32 shards, three servers, summed over a minute.

| | JetStream | Raft |
| --- | --- | --- |
| cores, in four pairs | 2.01, 1.90, 1.66, 1.35 | **1.11, 1.09, 0.96, 0.75** |
| resident memory | 3.5 GiB | **2.4 GiB** |
| written to disk | 15 to 17 MB/s | **7 to 8 MB/s** |
| garbage | 39 to 43 MB/s | 41 to 45 MB/s |
| ack p50 / p99 of pushes on time, ms; syncs 4 ms apart | 29 / 68, and 32 / 219 | 32 / 73, and 34 / 359 |
| the same, with syncs 1 ms apart, as now | 32 / 219, 35 / 95 and 58 / 512 | 32 / 259, 34 / 96 and 51 / 358 |
| ack p99 over 14 s in which a server is killed | 1,422 ms | **125 ms** |
| ack p99 over 20 s in which one is frozen | **2,771 ms** | 3,885 ms |
| longest wait of one steady pusher, frozen | 2.1 s | **0.8 s** |

That freeze was a miss, and not the log's; [leases.md](leases.md#ending-a-silent-servers-lease-early) has how it was ended. A late sample's ack waited about 5 s for the frozen server's lease, with either log. A gateway's request was answered as a whole, so its other
batches waited too, and the requests after a stall are large. Now a server says after 200 ms that such a verdict is *held*, and the gateway sends that batch again in a lane of its own.
The second request waits, so nothing is held twice. In two more pairs, at a load of 160, the revisions themselves still took up to 5.3 s:

| ack p99 of pushes on time | answered as a whole | revisions held |
| --- | --- | --- |
| a server is killed | 1,231 and 51 ms | 230 and 59 ms |
| a server is frozen | 3,754 and 2,651 ms | 841 and 1,136 ms |

**The log alone.** `go test ./internal/log/shardlog -run - -bench Traffic -benchtime 1x`: three processes, ten streams, 400 appends a second of 5 to 50 KB, one run each, syncs 4 ms apart.

| | JetStream | Raft |
| --- | --- | --- |
| cores a member, idle | 0.054 | 0.017 |
| cores a member, loaded | 0.49 | 0.26 |
| peak memory | 559 MiB | 48 MiB |
| ack p50 / p99 | 3.6 / 25 ms | 5.1 / 30 ms |
| longest stall when one is killed | 1,339 ms | 57 ms |
| longest stall when one is frozen | 1,597 ms | 847 ms |
| lines that we own, without tests | 3,950 | 5,280 |
| the binary | 68 MB | 54 MB |

We expected to own fewer lines, and own a third more: transport, files, repair and recovery were NATS's or missing. None of them reaches past a public API, and 3,000 have no clock, disk or network.
In a profile the log is a third of a server that only ingests, and most of that is system calls. Raft itself is 4%.

## Which library

We measured HashiCorp's Raft afterwards, on the load of "the log alone", with its two usual stores and a leader timeout of 800 ms, like ours. The runs alternated, three times, on a quiet machine of eight cores whose disk syncs in well under a millisecond.
The program is in the history, in the commit "bench: the log's load on HashiCorp's Raft". Its leaders make their own appends, whereas two thirds of ours are forwarded, and it has no guard, scrubbing or shared files.

| three runs each | ours, on etcd's Raft | HashiCorp's, with `raft-wal` | with BoltDB |
| --- | --- | --- | --- |
| cores a member, idle | **0.012, 0.017, 0.016** | 0.09, 0.08, 0.10 | |
| cores a member, loaded | 0.41, 0.36, 0.38 | **0.27, 0.29, 0.30** | 0.38, 0.42, 0.44 |
| peak memory, MiB | **48, 47, 47** | 53, 53, 55 | 210, 210, 214 |
| ack p50, ms | 1.7, 1.3, 1.4 | **1.1, 1.2, 1.2** | 2.0, 2.2, 2.4 |
| ack p99, ms | 7.7, 3.1, 4.5 | **1.8, 4.1, 3.1** | 3.7, 8.6, 8.8 |
| longest stall when one is killed, ms | **40, 37, 49** | 1,895, 1,741, 1,708 | |
| longest stall when one is frozen, ms | **836, 848, 851** | 2,365, 2,286, 1,627 | |

We had guessed that a sync for each group would make it the dearer. On this disk it is a quarter cheaper under load. We keep etcd's for the time to fail over, which HashiCorp's misses or barely meets with no time left for a lease, and for the simulation.


| option | for | against |
| --- | --- | --- |
| **etcd's Raft** | A state machine with no goroutines, so 35 groups share one sync and one connection, and a simulation can run it. Pre-vote, learners, joint changes. | Storage, transport and membership are ours. |
| HashiCorp's Raft | Brings transport, snapshots and stores. | Each group has its own goroutines, timers, connections and sync. It cannot run from a seed, and sharing a sync would mean a store that blocks all groups on each other. |
| JetStream, the first choice | Lost none of 246,827 acks to power cuts. | Failed over in 6 s unless its private timers were patched, had no pre-vote, wrote everything twice, and forked in 2 of 2 runs with an old disk. |
| dragonboat | In the first comparison, a p99 of 27 ms against JetStream's 80 to 100. | No release since 2023, and a wiped node panics. |
| embedded etcd | 0.6 ms a put. | One group, and a second membership to guard. It was only ever a candidate for the plan. |

## Which files (reasoned)

| option | why not |
| --- | --- |
| Pebble, the database | Writes each entry at least twice, and keeps tables in memory for data that is read once and deleted in minutes. |
| Prometheus's `wlog` | Cannot read one record by its offset, nor go on after damage. |
| **Pebble's `record` package** | Chosen. It has checksums and can be picked up at any 32 KB block. It brings half a dozen modules that we do not otherwise use, and takes long over a wrong checksum, so failed blocks are remembered. |

All streams share the segments. A segment goes when less than a thirty-second of it is still wanted, and that part is written again. Every write ends with the Raft state of the streams that it
touched, and several times a second with that of all. So a flipped bit costs one write's entries, which peers supply, and not the vote. Only damage to the last few writes makes the disk a lost one.

## The guard against disks that forget

| option | what it leaves |
| --- | --- |
| Hold the member back until the others commit without it, as before | The leader still believes in what the old disk acknowledged, and Raft panics or never sends it again. |
| Keep the ID, but withhold votes until it has caught up | It can still acknowledge for a leader that it once voted out. |
| **New IDs for a doubtful disk** | Chosen. Raft's own change of members does the rest, and it is the same code as a move and as the founding. |

What remains is to notice. An empty disk is plain. A copy is known by a stamp file that holds its own inode and birth time. A snapshot of the volume is known by the count of writes that peers remember,
or by a leader's heartbeat that is ahead of it. If the one server that knows better is away, it takes [the machine's memory, or a wait](old-snapshots.md).
Two or three copies that are all in touch, none known to be old, go on from the best of their logs. If all are in fact old, nobody can know.

## Recovery

`vouch recover` picks the best replica of each stream that can never have a majority again, and makes it the only voter of a new group, in a new history. Members do nothing by themselves, and adopt the history
when they hear of it, so the order of starting cannot matter. Only the very process that was chosen may start the group, or a copy of its disk could start a second. The others keep their replicas until that has a leader,
so a recovery that comes to nothing can be repeated. Streams that lost nothing carry on. `--force-join` is now consent to the same thing.

## Elections and the port

We keep the followers' timer ourselves. Raft's draws from `crypto/rand`, so no seed would replay, and it cannot be told that the leader's connection has closed. That is why a kill costs 60 ms.
A member takes frames only on connections that it dialled, so a caller can listen and never speak. On a cluster without TLS, a local process that knows the protocol can still displace a member's connection, and be
believed by a member that has no cluster yet or has lost all its peers.

## What the tests found

| how | what | fix |
| --- | --- | --- |
| a bit flipped in entries that nobody reads | A long record that failed its checksum halfway was returned, half zeros, beside an error that the caller dropped. | The error is heeded, and no data comes with it. |
| each disk wiped as soon as the last server voted | In the middle of a swap the old ID is still needed. A member then took that over and killed its new one. | A server is not ready until the swap is over. |
| two disks wiped while the third server ran | It still led one stream for a second, so the recovery passed that by. | A recovery waits until such a leader has stepped down. |
| seed 2239 | A leader that had swapped itself out was the only one to know it, a third voter had lost its disk, and the other two waited for ever for its vote. | A replica without a leader learns of committed changes from its peers' reports. |
| recoveries in `tools/sim` | A replica that replayed the log past a recovery published the gap one record early, and its mirrors never got it. | See [bugs.md](../../bugs/fixed/before-0.4/bugs.md). |

6,000 seeds of `internal/log/consensus` pass, each with three storms of lost messages, power cuts, bad disks, moves and recoveries. `tools/sim` keeps its instant log for its scripts and
old seeds, and runs a quarter as many again on the real one (`TestOnRaft`).

**Open.** A leader reads old entries for a lagging peer while it holds the log's one lock, which a cold, slow disk could stretch into an election. Seed 363 of `TestOnRaft` once had a query refused as stale
for longer than the oracle allows, after two recoveries in 15 s. It passes since other changes to the roster, and we did not find the cause.
