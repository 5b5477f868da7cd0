# One bad disk can stop a log until `vouch recover`, if a sound server has just restarted (open)

**How it showed.** In simulation, in two ways. A server [has given up its vote](a-vote-given-up-after-a-reboot.md) after a reboot in mid-move, and restarts again before it has a new one, just as another disk is lost. It is the same without that restart if the group is just then changing over to its new ID, and so needs both: seed 22010860 of `TestRandomFaults`, the only one of 7,200. Or a server was once emptied and then rolled back, and restarts just as a peer returns on a disk [that remembers its first one](an-old-disk-condemned-a-sound-one.md). **This is still open.** No answer is wrong.

**Cause.** What shows that the restarted server is sound was only in its memory. To the next process it looks like a second bad disk, and two are too many to go on by itself.

**Fix.** None yet. Both facts would have to be written to the log's files, whose records an older version must still read. `vouch recover` goes on from the best log.

**Test.** `TestAReplicaThatWasSparedVotesAgainThoughItRestarts` and `TestAnOldDiskDoesNotCondemnASnapshotThatHasCaughtUpAndRestarted` in `log/consensus`, which are expected to fail.
