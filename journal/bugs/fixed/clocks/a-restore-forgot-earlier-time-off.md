# A restore forgot earlier time off

**How it showed.** All servers were off for a while, and kept their samples. A cluster that was restored from a later backup dropped them all.

**Found by.** An independent test of the fixes that came before.

**Cause.** Leaps were only in the servers' clocks.

**Fix.** A backup's manifest has them, and a restored server starts with those.

**Test.** `TestARestoreKeepsEarlierTimeOff` in `clock`.

**Cost.** Backups of format 6 and before have none, since their own version must be able to check the manifest.
