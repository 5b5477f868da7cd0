# An archive missed an import after a restart, and had one interval for all the rules of its name

**How it showed.** All servers restarted just after history was imported for archived steps, and the archive never got it. And a rule at 5m, whose namesake was at 1m, had ten archived steps in ten minutes.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Which steps were to be done again was only in the servers' memory. An archive took the interval of its name's first rule, for all its series.

**Fix.** A server that finds such samples says so in the ledger, within a second and once more as it stops. One that starts looks through the log that it has replayed, from where the last had got to. Steps that are being archived just as the samples come are done again too. [Shards keep a note too](an-import-that-no-archive-saw.md). An archive now has the steps of all its rules, and marks for each series those that are not its own, which a range leaves out. An edit that would bring those steps under a second apart, as 1m beside 60001ms would, is refused.

**Test.** `TestAnArchiveTakesInAnImportThatCameJustBeforeARestart`, `TestArchivedNamesakesKeepToTheirOwnSteps` and `TestArchivedNamesakesKeepToTheirOwnSteps` in `internal/ruler`.

**Cost.** The ledger and the blocks have new fields in format 5. A name with several intervals is evaluated twice for its archive, at their greatest common divisor, and takes as much room as if all its rules had that interval. Blocks from before stay as they are.
