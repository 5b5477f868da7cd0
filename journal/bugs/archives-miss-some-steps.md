# An archive can miss an import, and has one interval for all the rules of its name (open)

**How it showed.** All servers restarted just after history was imported for archived steps, and the archive never got it. And a rule at 5m, whose namesake was at 1m, had ten archived steps in ten minutes.

**Cause.** Which steps are to be done again is only in the servers' memory. A block has one step for all its series.

**Fix.** None yet. Each needs a new field, in the ledger and in the blocks. Answers from an archive always warn that they cannot be verified.

**Test.** `TestAnArchiveTakesInAnImportThatCameJustBeforeARestart` and `TestArchivedNamesakesKeepToTheirOwnSteps` in `internal/ruler`, which are expected to fail.
