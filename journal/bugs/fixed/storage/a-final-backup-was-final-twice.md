# A final backup named no loss when it was restored a second time

**How it showed.** The first restored cluster took a job's samples, and was lost with its gateway. After another restore, that job's total was clean, and too low.

**Found by.** Two independent tests, of restores and of recorded histories.

**Cause.** Only `vouch resume` voided the claim that nothing had been acknowledged since the backup.

**Fix.** A restoring server voids it once the cluster is founded, and before it opens a shard. One that cannot write to the backup takes it for an ordinary one.

**Not chosen.** Voiding it before the founding would have the founders that start later read an ordinary backup.

**Test.** `TestAFinalBackupNamesALossOnceARestoredClusterHasServed` in `tools/upgrades`.

**Cost.** A final backup restores without a named loss only once, and only from a place that the servers can write to. A copy that was made before still has the claim, and only receipts show that loss.
