# A series that only an old spool has is named after its end (open)

**How it showed.** A collector spooled a new series, ran for a minute on an empty folder, and then got its own folder back. The series was named for that minute, though every scrape in it had lacked the series.

**Found by.** A developer who traced [a failure of the recorded runs](../../checks/untraced-failures.md).

**Cause.** The cluster first hears of the series from the spool. The collector then ends it by a marker of its own, and the time up to that is noted as a gap on intake.

**Fix.** None. Ending the series in the review, at the other run's first scrape, changed nothing. To end it on intake has not been tried.

**Test.** `TestASeriesThatOnlyAnOldSpoolHasIsNamedUntilItsMarker`, whose last check is expected to fail.
