# One bad disk could stop a log until `vouch recover`, if a sound server had just restarted

**How it showed.** In simulation, in three ways. No answer was wrong.
A server [has given up its vote](a-vote-given-up-after-a-reboot.md) after a reboot in mid-move, and restarts again before it has a new one, just as another disk is lost.
Or the group is just then changing over to its new ID, and the lost disk is that of the server that the replica is leaving.
Or a server was once emptied and then rolled back, and restarts just as a peer returns on a disk [that remembers its first one](an-old-disk-condemned-a-sound-one.md).

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** In the first and the last, what showed that the restarted server was sound was only in its memory, so its next process looked like a second bad disk. In the second, the lost disk could safely have taken its old ID, but a server that no longer owns a log made no replica of it.

**Fix.** The log's files say which replicas gave up their votes only so as not to wait. The source of a move makes an empty replica while the group has no majority without it.
A rebooted server that finds all its votes given to a later disk of its own knows that it was rolled back. It takes new IDs and a new name for its disk at once, when that costs nothing, so no old peer can accuse it later.
A random test of reboots in mid-move then found two more ways. The destination of a move had been given its vote without hearing of it, and now remembers that ID too.
And a replica that took its vote back would give it only to a log as long as that of the bad disk, which could not stand. `vouch recover` then found nothing to recover. It now goes by the voters' logs, as if it had waited, and so does the count of a majority.
Of 2,000 runs of that test, 36 stopped before these fixes. Of 6,000, none does now.

**Test.** `TestRandomRebootsInMidMove`, `TestAReplicaThatWasSparedVotesAgainThoughItRestarts`, the seed 22010860 of `TestRandomFaults`, `TestAnOldDiskDoesNotCondemnASnapshotThatHasCaughtUpAndRestarted` and `TestALogThatWaitsForABadDisksEntriesCanBeRecovered`, in `log/consensus`.

**Cost.** While a replica is spared, the trailers in the log's files have one more field at their end, where an older version does not look.
