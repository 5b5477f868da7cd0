# An outage was no longer withheld once it was forgotten or merged

**How it showed.** A service's only host died. A day later its steps were shown as zeros. So were some of a host that had failed 300 scrapes.

**Found by.** The outside review of 0.2.

**Cause.** Forgotten series counted against no group. Beyond 128 absences the most alike are merged, and only the first 15 minutes of the merged span counted.

**Fix.** Forgotten series count by the labels that the absence keeps, as refused ones do. Those labels also pair yesterday's pods with their successors. A merged absence counts throughout.

**Test.** `TestYesterdaysOutageStaysWithheldAndItsDeployShown` and `TestEachOfVeryManyOutagesStaysWithheld` in `internal/query/coverage`. `TestASeriesThatStopsWithoutAMarkerIsNamedForFiveMinutesAndEnds` wanted such a step shown, and now wants it withheld.

**Cost.** A forgotten producer that never missed a sample leaves no trace, so it no longer counts as complete either. Where all pods are replaced daily, one pod's gap can therefore withhold its steps in older graphs. Sound steps inside a merged absence are withheld too. An absence has a new flag in format 5.
