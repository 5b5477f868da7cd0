# The log: JetStream, and the guard that makes it safe

> Replaced by [raft](raft.md). The first log, on JetStream, and its guard.

Raft assumes that a server never forgets, so one that comes back with an old disk can make the log lose acknowledged samples.
We ran the log on NATS JetStream, with a guard of our own that holds back any server whose disk is in doubt.
Without the guard, a test had 40 to 44 positions of the log acknowledged twice.

*Since this was written, the log has moved to [etcd's Raft](raft.md).*

Code: `internal/shardlog`, on nats-server 2.15.3. It was chosen after an early experiment, whose code was not kept.

## The problem
Raft assumes that a member never forgets. Let A and B acknowledge while C is down, pause A, and bring B back with an old
disk: B and C elect a leader that never saw those entries, and hand out their positions again. That experiment saw it in 2 of
2 runs. `TestAnOldDiskForksTheLogWithoutTheGuard` reproduces it with the guard overridden: 40 to 44 positions
acknowledged twice. Its cure was a barrier: hold a returning member back until the other two have committed
without it. That can never pass when two or three restart together.

## Options for restarting together (reasoned, not measured)
| option | why not, or what it leaves |
| --- | --- |
| barrier only | an operator after every power cut |
| a boot counter that peers remember | misses a backup taken since the last boot, the usual kind |
| a counter that rises every second | misses a copy of B taken after C went down, which is the scenario above |
| that, and the identity of the ledger's file | **chosen**: no copy keeps a file's inode and birth time, so B knows by itself |
| always wait for all three | a power cut that kills one machine would stop the other two |

So a member starts after a **barrier** if its peers can pass one, and a disk in any doubt is then moved to `replaced/` and
rebuilt. Otherwise it starts on **witnesses**: its files are the originals, its Raft logs pass their checksums and reach
the marks in its ledger, and no peer has seen it at a higher count. It waits 2 s for all peers, then a majority will do.
The barrier is a purge that matches nothing, so readers never see it. The rules are in `guard/verdict.go`.

## What is guaranteed, with three members
- While the other two run, one may return with any disk at all. It rejoins by itself and nothing is lost.
- If a second is down too, an empty, copied, old or damaged disk waits for it. The log takes no writes meanwhile.
- Two or three intact members restart without an operator, also if the third stays dead. So does a cluster that was copied
  to new disks as a whole, once all three answer. First boot needs all members, in any order.
- A member with a hole in a stream reads those entries from peers, gives up leading, and rebuilds when it can be spared.
  After failed writes it restarts its server once the disk takes writes again.
- Two lost disks need `ForceJoin` on both, with the survivor running. What only they held is gone.

**Not covered**, and only when no barrier can pass, so it takes a second failure:
- A snapshot of the whole *device* (or any copy, off Linux) that is no older than the last count which an answering peer
  recorded, up to about 2 s before the two lost touch. No protocol can tell that from a crash at that moment.
- A Raft log that loses only its last second, cut exactly at the end of a record or of a 512-byte sector.
- Two or three doubtful disks that all answer, none of them known to be old, are trusted.

A single member has no witness: it refuses a damaged disk, but cannot know an old or empty one. More members, and changing
them, came later: see [membership.md](membership.md). Power loss and partitions were tested later, with the whole system: see [real-machines.md](../../checks/real-machines.md).

## Reading
The plan was direct get. But it always prefers the local replica, so it cannot "read another" at a hole. We read the local
store by position and fetch from a named peer when it lags or has a hole. Appends announce their position, and every member
repeats its last ones each 250 ms, so an idle reader polls nothing. The price is `linked.go`, which reaches into NATS and
refuses any other version. Wrong guess: that a clustered server can do without a client port. With `DontListen` it never
opens its routes, so it has a loopback port, locked by a random token.

## Measured
`go test -run - -bench Traffic -benchtime 1x`: three processes on one busy 32-core machine and one disk, ten streams,
400 appends/s of 5-50 KB in all, each member reading everything. Lag runs from the start of an append to its reading.

| run | cores a member | peak MiB | ack p50 / p99 ms | lag p50 / p99 ms | longest stall |
| --- | --- | --- | --- | --- | --- |
| idle | 0.04 | 33 | | | |
| steady, 30 s | 0.55 | 536 | 2.1 / 12 | 2.2 / 13 | 35 ms |
| one killed, 3 runs | 0.56 | 328 | 1.9 / 9 | 2.1 / 10 | 1.1-1.8 s |
| one paused, 3 runs | 0.56-0.61 | 342 | 1.9-2.4 / 6-11 | 2.1-2.6 / 7-11 | 1.6 s |

Block buffers were 160 of 196 MB of live heap. Blocks of 4 MB instead of 8 took the peak from 629 to 516 MiB (one run each).
Nearly half of the CPU is system calls and futexes, so fewer and larger appends are the way to save more. Our first figure,
0.46 cores, was wrong: the entries were zeros, and NATS compressed them.

## What the tests found
| how | what | fix |
| --- | --- | --- |
| flipping every bit of a block | NATS's checksum omits the subject's length, and by its code the header's: data can shift unnoticed | check both against the contents |
| Raft log cut short, 2 of 5 runs | the marks are up to a second old, so the cut passed for a torn write | a crash tears at a sector's end; any other cut is doubted |
| entries damaged on two members | both wait for a leader to refill them, and the whole one has the shortest log: stuck | after 5 s without a leader, copy the entries from it |
| two empty disks forced in | they replayed the streams' creation, took them for new and outvoted the survivor: 10 of 80 runs forked, 1 hung | snapshot the metadata at once: 0 of 80 |
| random kills and wipes | a skipped entry at the start of a block was taken for damage: one needless rebuild | it has no subject to compare |

The last was a throwaway loop on the same harness: 225 rounds of killing one to three members under load, with 57 wipes
and regular trims. None of 306,234 acknowledged entries was seen lost, doubled or different on any member.
