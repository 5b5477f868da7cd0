# One slow disk slowed acks, though two of three were well

**Found by.** An independent test of a bad day, which delayed the syncs of one server of three.

**How it showed.** With syncs of 0.8 s, a sixth of the acks took over a second. A server hands over what it leads once it is found slow, but that takes a while, and a disk that is only somewhat slow never is.

**Cause.** Raft commits an entry that any two replicas have synced. But it lets a replica apply one only after its own write, and a verdict comes from the replica of the server that took the batch.

**Fix.** A replica tells Raft at once that users' entries are stored, as they are in its memory. Its vote for their commit still waits for the sync, so an ack stands on two disks as before.
Trims, changes of members, snapshots and the placement wait for the disk, and so does all that follows them. So does an election.

With syncs of 200 ms for 25 s, in one run each, side by side:

| acks, ms | median | p90 | longest |
| --- | --- | --- | --- |
| before | 39 | 354 | 642 |
| now | 9 | 11 | 37 |

The script that first showed it measures only after 20 s. It passed both before and after in our runs, as the server had handed over by then.

**What it cost.** A shard's checkpoint can be ahead of its own server's log after a power cut. It holds only committed entries, and the log then catches up from the others.
A leader with a slow disk has more in memory that is not yet written, up to the 128 MiB that were allowed already.

**What failed.** The first version was for leaders only, but a gateway of three servers sends all shards' batches to one. It also held an entry back while any earlier one waited, which after one trim would never have ended under load.

**Tests.** `TestOneSlowDiskOfThreeHoldsUpNeitherAcksNorItsOwnReaders`, and `TestTwoSlowDisksOfThreeHoldUpEveryAck` for what must not change.
