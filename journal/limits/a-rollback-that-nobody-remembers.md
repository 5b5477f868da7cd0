# A rollback that nobody remembers is silent (a limit)

**How it showed.** In simulation. C is down while A and B acknowledge. Both volumes are rolled back, both machines reboot, and all three start. They go on, and nothing marks the place. It is the same if a lone server's folder is emptied, or if A is resumed with its memory and its wall clock while B is away. That takes a cluster with no witness: no collector that had an acknowledgement from that time still runs or has its `--dir`, and [neither its bucket nor a series of backups](../bugs/fixed/storage/only-collectors-could-show-a-rollback.md) has heard of that time.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Take a second run, in which A and B were stopped at the moment of the snapshots and nothing was lost. Every disk and every memory that is left is the same in both, so the servers do the same.

**Fix.** None is possible without a witness, and [the collectors now are](../bugs/fixed/storage/disks-that-fail-together-said-nothing.md). To wait or to warn in both runs would do so whenever all servers are restarted on machines that have rebooted, and at every first start. That would name a healthy fleet after each power cut. Where a second sign makes the harmless run rare, [the servers do warn](../bugs/fixed/replication/rolled-back-volume-and-emptied-witness.md) or [wait](../bugs/fixed/replication/a-machine-rolled-back-with-its-memory.md).

**Test.** `TestTwoVolumesThatAreRolledBackTogetherLeaveTheDisksOfAPowerCut` in `log/consensus`.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Gateways.** `vouch up` and the Debian package give them a `--dir`. The chart did not, so a power cut of a fleet that only pushes left no witness. It now mounts an `emptyDir`, which outlasts a container and a reboot, but not a pod. `TestValuesReachThePodsThatTheyAreFor` shows that.
A default folder for a bare `vouch collector` was rejected: each new cluster at the same addresses would name its past as lost.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Every copy and every witness is gone. Its twin holds: the disks equal those after a power cut.

**Narrowed.** Founders that were all emptied used to be a case of this. They now [wait for an order](../decisions/replication/founding.md).
