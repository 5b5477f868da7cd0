# A backup of 0.5 crashed every server that restored it into more shards

**How it showed.** All three servers died with a nil pointer, if a scrape of some pair's target had failed shortly before the backup.

**Found by.** An independent test of upgrades and restores.

**Cause.** Dividing a checkpoint writes it anew, which converts an older format's pairs. That audits their samples, and the roster had been given no store. It also went by the newest rules, and not by its log's.

**Fix.** `shard.Narrow` opens the roster as a replica would: with the backup's samples, and in its format.

**Test.** `TestAnOldBackupOfTroubledPairsHasTheSamePastInMoreShards` in `tools/upgrades`. `TestAnOldBackupRestoresIntoMoreShards` now has a backup of each format from 4 to 8.

**Cost.** None.
