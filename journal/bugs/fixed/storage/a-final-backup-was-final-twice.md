# A final backup named no loss when it was restored a second time

**How it showed.** The first restored cluster took a job's samples, and was lost with its gateway. After another restore, that job's total was clean, and too low.

**Found by.** Two independent tests, of restores and of recorded histories.

**Cause.** Only `vouch resume` voided the claim that nothing had been acknowledged since the backup.

**Fix.** A restoring server voids it once the cluster is founded, and before it opens a shard.

**Not chosen.** Voiding it before the founding would have the founders that start later read an ordinary backup.

**Test.** `TestAFinalBackupNamesALossOnceARestoredClusterHasServed` in `tools/upgrades`.

**Cost.** A final backup restores without a named loss only once, and only from a place that the servers can write to. A copy that was made before still has the claim, and only receipts show that loss.

**A hole in that fix.** At first a server that could not write took the backup for an ordinary one, and served. An independent test lost that cluster, restored again with the backup writable, and got a clean answer that lacked four samples.
Nothing else outlives such a cluster, so a server with an empty folder now refuses to begin, and says what to do. One that has begun goes on, since a cluster that 0.6 restored may still have the flag. The same test has a read-only mount for this.
