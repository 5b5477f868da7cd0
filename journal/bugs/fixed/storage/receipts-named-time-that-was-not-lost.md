# Receipts named time that was not lost, and missed a single server's emptied disk

**How it showed.** In tests. After a restore that undoes a wrong jump of all clocks, the whole length of the jump is named as lost once it has passed. A collector that comes from a rehearsal's cluster has all time since the last restore or recovery named. And a single server that is emptied under a running gateway names nothing.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [A receipt](disks-that-fail-together-said-nothing.md) from another history counted as proof that this had gone on. One from the future was kept until its time came, and a restored cluster has its original's name. A single server founds its cluster before it knows the time, and so dated that 1970.

**Fix.** A receipt from the future is dismissed, though one that is first shown after its time cannot be told from a true one. A receipt says when its cluster was founded, and one from a younger cluster proves no such thing. A founding goes by the wall clock if there is no other.

**Test.** `TestAReceiptFromTheFutureIsNotKeptUntilItsTimeComes` and `TestAReceiptShowsThatServersWentOnAfterARecoveryWithoutThem` in `storage/store`, and `TestAFoundingIsDatedThoughTheTimeIsNotKnownYet` in `log/shardlog`.
