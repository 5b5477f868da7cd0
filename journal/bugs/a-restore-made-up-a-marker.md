# After a restore, a pushed series got a stale marker that nobody had sent (open)

**How it showed.** Remote read exported a marker at the time of a real sample that the restore had lost. A count was 4 where the saved samples gave 5. The answers named the host.

**Found by.** An independent tester of the core, with a recorded run through a restore.

**Cause.** [The fix for lost markers](a-restore-loses-a-pushed-marker.md) wrote one at the series' first turn after the backup. That was a guess: the series may have lived on for long, or its queue may have stalled.

**Fix,** in part. The marker is dated at the restore, so it lies in no time for which samples were acknowledged.
Leaving it out was tried, and undone. Sums after a fresh backup then kept a series that had ended, which the earlier bug's reproduction forbids.

**What is left.** Remote read still exports that marker, and a recorded run fails on it.
In two such runs an irregular pusher also lacked a sample of the lost time, and was not named. That is not traced. Where it was looked at, the answer warned of the lost time.

**Test.** `TestARestoreEndsNoSeriesInTheTimeThatItLost`.
