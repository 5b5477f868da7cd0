# Pruning could delete the last backup from before a loss

**How it showed.** By reading [the fix for pruning](pruning-deleted-the-last-whole-backup.md). A new loss was missed if as much of an old one expired between the same two backups. Time that a rollback had lost was not counted at all.

**Found by.** A developer.

**Cause.** Pruning compared how much each backup had lost, and not what.

**Fix.** It compares the lost times of each series and of each shard's log, and the names of lost files of archives. A backup stays while all newer ones have lost something that it has not.

**Test.** `TestTheLastBackupFromBeforeALossStaysThoughAnOlderLossExpires`, `TestABackupStaysExactlyIfItHasWhatAllNewerOnesHaveLost` and `TestACheckpointShowsItsLostTimeToABackup`.

**Cost.** One more backup stays after a rollback, until the retention has passed it.
