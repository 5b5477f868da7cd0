# A recovery that had lost the alerts' ledger deleted the archives' files

**How it showed.** After a blanked snapshot, or a recovery without a survivor of the alerts' log, every server deleted its sound files of archives within seconds.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A file that the ledger does not list, and never can, is deleted.

**Fix.** At the first record after a recovery or a restore, each server links the files that are not listed into `archives/unlisted`, where nothing is deleted. Queries do not read them, since only the ledger said whose steps they hold. A backup has both.

**Test.** `TestFilesThatARecoveryHasUnlistedAreKept` in `internal/ruler`.
