# A request that was repeated after a restore kept an ended series absent

**How it showed.** Pushed series that had ended in the lost time stayed `absent` for five minutes, and withheld sums.

**Found by.** An independent tester, with recorded runs through a restore. Another found what the first fix broke.

**Cause.** The sender repeats an old request after the restore. The series then counted as heard since, so [its lost marker](a-restore-loses-a-pushed-marker.md) was not suspected.

**What was tried first.** A series went by the time of its newest sample, and one with a single sample was ended too.
That ended the series of a slow queue that was still sending its backlog, so alerts fired and resolved falsely. It also withheld a slow series from its second sample to its third.

**Fix.** Both times count. The marker is suspected if the newest sample is from before the restore, and the minute of waiting begins anew whenever the series is heard. So a backlog that keeps coming is awaited.
A series with one sample is left alone. It is [named and shown](../../../limits/one-sample-withholds-nothing.md), as without a restore.

**Cost.** It needs format 9. A queue that stops for over a minute within its backlog is taken for a stalled one: sums show its last value, and name it.

**Test.** `TestAResentSampleOfTheLostTimeKeepsNoSeriesAbsent` and `TestASeriesIsAwaitedAfterARestoreWhileItsBacklogKeepsComing` in `query`.
