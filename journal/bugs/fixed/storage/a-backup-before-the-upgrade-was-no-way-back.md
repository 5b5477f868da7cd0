# Version 0.3 could not restore a backup that was taken of it with `--keep`

**How it showed.** The backup was called whole, and 0.3 called it damaged.

**Found by.** An independent test of backups and upgrades.

**Cause.** The command did not look at the cluster's format.

**Fix.** It refuses `--keep` for a cluster before format 6.

**Test.** `TestASeriesIsOnlyForServersThatCanRestoreIt` in `storage/backup`.

**Cost.** Such a cluster takes full backups.
