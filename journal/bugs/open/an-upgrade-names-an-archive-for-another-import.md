# An upgrade from 0.5 names archived steps for an import that their rule does not read (open)

**How it showed.** Another job's history was imported since the rule's last block. After the upgrade, its archived steps warned for good of history that they lack.

**Found by.** An independent test of upgrades.

**Cause.** 0.5 does not note how far it has looked at others' samples. That position cannot be read after a restart, so `eachArrival` takes everything to have come.

**Fix.** None has been tried.

**Test.** `TestAnotherJobsImportNamesNoArchivedStepAfterARestart` in `internal/ruler` is expected to fail.
