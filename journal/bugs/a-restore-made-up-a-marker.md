# After a restore, a pushed series got a stale marker that nobody had sent

**How it showed.** Remote read exported a marker at the time of a real sample that the restore had lost. A count was 4 where the saved samples gave 5. The answers named the host.

**Found by.** An independent tester of the core, with a recorded run through a restore.

**Cause.** [The fix for lost markers](a-restore-loses-a-pushed-marker.md) wrote one at the series' first turn after the backup. That was a guess: the series may have lived on for long, or its queue may have stalled.

**Fix.** The series ends without a marker, as any overdue one does. It still withholds nothing after a minute, and is still named.
A later date would not do. At any date, the marker is a sample that nobody sent, and hides a saved one.

**Cost.** If the backup is under five minutes old, a sum has the last value of a series that has really ended until that leaves the lookback. The answer names the series. The two histories leave the same log, so no answer is right for both.

**Test.** `TestWithoutACountAMarkerThatARestoreHasLostSoonWithholdsNothing` in `internal/query`, which now wants the sum of the saved samples.
