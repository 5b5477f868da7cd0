# Pruning can delete the last backup from before a loss (open)

**How it showed.** By reading [the fix for pruning](pruning-deleted-the-last-whole-backup.md). A new loss is missed if as much of an old one expires between the same two backups.

**Found by.** A developer.

**Cause.** Pruning compares how much each backup has lost, and not what.

**Fix.** None yet.

**Test.** `TestTheLastBackupFromBeforeALossStaysThoughAnOlderLossExpires` is expected to fail.
