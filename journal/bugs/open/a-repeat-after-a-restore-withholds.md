# A request that is repeated after a restore keeps an ended series absent (open)

**How it showed.** Pushed series that had ended in the lost time stayed `absent` for five minutes, and withheld sums.

**Found by.** An independent tester, with recorded runs through a restore. Another found what the fix broke.

**Cause.** The sender repeats an old request after the restore. The series then counts as heard since, so [its lost marker](../fixed/completeness/a-restore-loses-a-pushed-marker.md) is not suspected. Nor is that of a series with one sample.

**Fix.** One was tried, and undone: a series went by the time of its newest sample, and one with a single sample was ended too.
That ended the series of a slow queue that was still sending its backlog, so alerts fired and resolved falsely. It also withheld a slow series from its second sample to its third.

**Test.** `TestAResentSampleOfTheLostTimeKeepsNoSeriesAbsent` is expected to fail.
