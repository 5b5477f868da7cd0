# A server that returned on an old disk had a sound one give up its votes

**How it showed.** In a recorded run, every log waited for `vouch recover`, though only one disk had been bad at a time. A's disk is emptied, and later replaced by an old copy, and A catches up. Minutes later B returns on an old copy too, and A says that its own disk has lost part of the log.

**Found by.** An independent check of the promises.

**Cause.** Peers remember how many writes they have seen of each disk, by its random name. A's copy had kept the name and the low count of a disk that the others had since forgotten. B's copy still remembered it, with more writes.

**Fix.** Once all of a server's replicas have been whole, such a word only makes it rename its disk, and it keeps its votes. A copy does so by itself as soon as it votes under new IDs, so that a restart changes nothing.

**Test.** `TestAnOldDiskDoesNotCondemnOneThatHasLongCaughtUp` in `log/consensus`.
