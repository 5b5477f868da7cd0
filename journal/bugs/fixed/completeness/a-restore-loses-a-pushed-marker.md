# A pushed series whose stale marker a restore has lost withheld its groups for five minutes

**How it showed.** A backup was restored under load. The pushed series that had ended since the backup were named as absent for five minutes, and a count of series that churn had every group withheld for as long.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Their markers had been acknowledged, so no sender has them any more.

**What was tried first.** No fix seemed possible. A series that has ended and one whose queue has stalled since the outage leave the same log, and the interface names an overdue pushed series for five minutes. [A marker from the shard](series-that-goes-with-a-lost-folder.md), as for a collector, would make the second a clean zero: remote write has no seal to say that nothing more is on its way. Showing the groups would count the first's last value.
Calling the state `gap` in place of `absent` was tried. It changed only the word, and the groups were withheld as before. A gateway could keep the markers that it has passed on, but only for minutes and until it restarts, while a backup is mostly hours old.

**Fix.** A Prometheus states how many samples each scrape had, so its next whole scrape [ends the series](../../../decisions/completeness/ending-on-proof.md). Other pushers state nothing, so both histories get one answer that is safe for either.
Once the rest of its job has been back for a minute, the series gets a marker [at the restore](a-restore-made-up-a-marker.md), and counts against no group. It stays named as a gap for the five minutes. A sample that still comes displaces the marker, or has what that hides named.

**Cost.** A queue that stalls for over a minute after a restore gives sums that are too low and warn, where they were withheld.

**Test.** `TestAWholeScrapeEndsAPushedSeriesWhoseMarkerARestoreHasLost`, and `TestWithoutACountAMarkerThatARestoreHasLostSoonWithholdsNothing`. The second replaces a test that was expected to fail, and demanded that nobody be named.
`TestWithoutACountAMarkerThatARestoreHasLostIsNamedLikeAStalledQueue` has the twins that rule that out.
