# Most of a slow job's imported history was withheld for good

**How it showed.** Every sample was saved, yet 384 of 480 steps of a job at 5 minutes were a `gap`. So were 300 of 480 for one whose interval had been raised.

**Found by.** The outside review of 0.2.

**Cause.** The roster fixed one interval for a series' whole history from the first slice of four minutes, and took the live one, or 60 s, if that had under three samples.

**Fix.** The importer reads ahead, and states the interval in a note wherever a series begins in a batch or changes it. A longer interval counts only if it holds for ten gaps, so lost scrapes stay named.

**Test.** `TestOnlyTheHolesOfImportedHistoryAreWithheld` in `internal/cli/importer`.

**Cost.** The importer looks each slow series up once more for every sample. A cluster in format 4 gets no notes.
