# A backup with `--keep` stayed with a replica that had dropped history

**How it showed.** It was called whole, and restored 840 of the 1,920 samples that two servers still had.

**Found by.** An independent test of backups and upgrades.

**Cause.** Any replica that shared a segment with the last backup was preferred, whatever it had dropped.

**Fix.** That preference holds only among those that keep most. A backup that had to come from a lesser one says so.

**Test.** `TestABackupHasAllThatAnyReplicaHasWhereverTheLastCameFrom` in `storage/store`.

**Cost.** While servers are at their `--retention-bytes`, a shard's backup may change its source more often, and is then copied in full.
