# One ending in imported history made every later failure and hole of its series clean

**How it showed.** History was imported beneath live samples. A series ended and came back. From then on its holes were not named, and of a failure only the first scrape was, so sums were cleanly too low. The same happened in the backlog of one of a pair.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The time beneath a series' live samples is a gap that late samples shrink. A stale marker from a scrape that succeeded closed all the rest of it, and nothing opened it again when the series came back.

**Fix.** Such a marker closes the gap only until its series' next sample. The importer looks that up, and gives its time in a note. For a backlog, the rest of the gap is kept aside, and is named again if a value comes for it.

**Test.** `TestHistoryBeneathLiveSamplesIsNamedAfterItsSeriesHasComeBack` in `internal/cli/importer`, and `TestAFailureInABacklogIsNamedAfterItsSeriesHasComeBack` in `internal/query`.

**Cost.** The importer looks a series up in all later blocks whenever its slice ends with a marker. The rule is part of format 5.
