# After a restore, a pushed series got a stale marker that nobody had sent

**How it showed.** Remote read exported a marker at the time of a real sample that the restore had lost. A count was 4 where the saved samples gave 5. The answers named the host.

**Found by.** An independent tester of the core, with a recorded run through a restore.

**Cause.** [The fix for lost markers](a-restore-loses-a-pushed-marker.md) wrote one at the series' first turn after the backup. That was a guess: the series may have lived on for long, or its queue may have stalled.

**First fix,** in part. The marker is dated at the restore, so it lies in no time for which samples were acknowledged.
Leaving it out was tried, and undone. Sums after a fresh backup then kept a series that had ended, which the earlier bug's reproduction forbids.

Remote read now leaves the marker out. A gap of one millisecond in the roster tells it from one that was sent, and a sample that arrives for that time takes the gap away.
No marker is written if the last value is over five minutes old at the restore, as it is for most backups.

**What that left.** After a fresher backup, answers lacked that value for the rest of its lookback, so they differ from PromQL over what remote read gives. They name the series.
Two demands conflict here. The earlier reproduction wants the sum without the series, and the recorder's oracle wants it with every saved sample. Both send the same: a series is replaced, and the restore loses its marker.
The recorder seldom notices, since pushes during its backup leave over seven samples in doubt, and it then skips the point. So two runs passed, and a third failed, with a count of 3 where the saved samples gave 4.

Remote read can still export the marker of a producer with several senders, or one whose roster has merged that gap with another.
Once the series is forgotten, it goes by label values. It can then also leave out a like series' real marker, of the same producer and millisecond.

**Fix.** A guess may name a series, but never end or hide it. So no marker is written. The series is no longer waited for and counts against no group, its last value is shown for the rest of its lookback, and it is named meanwhile.
That settles the conflict against the earlier reproduction, which wants a sum without a saved value that no sender has ended. After a fresh backup, a sum now has both a replaced series and its successor for up to five minutes, with a warning, as a Prometheus that had lost the marker would.
A tester found that this made false pages: both readings of a rule kept the value, so `count(leader == 1) > 1` fired until the lookback ended. Readings now take the series as missing for instant selectors, so such an alert is unknown and keeps its state. `TestASeriesWhoseMarkerARestoreHasLostPagesNobody` has that.
Remote read still leaves out the markers that format 7 wrote.

**Test.** `TestNoGuessAfterARestoreChangesAValue` holds every answer to the saved samples, and to a warning wherever the lost ones would have changed it. `TestARestoreHidesNoSavedSample`, `TestARestoreEndsNoSeriesInTheTimeThatItLost` and `TestRemoteReadHasJustTheMarkersThatWereSentAroundARestore` have cases.
