# A pushed series whose stale marker a restore has lost is named for five minutes (open)

**How it showed.** A backup was restored under load. The pushed series that had ended since the backup were named as absent for five minutes, and a count of series that churn had every group withheld for as long.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Their markers had been acknowledged, so no sender has them any more.

**At first.** None is possible. A series that has ended and one whose queue has stalled since the outage leave the same log, and the interface names an overdue pushed series for five minutes. [A marker from the shard](series-that-goes-with-a-lost-folder.md), as for a collector, would make the second a clean zero: remote write has no seal to say that nothing more is on its way. Showing the groups would count the first's last value.
Calling the state `gap` in place of `absent` was tried. It changed only the word, and the groups were withheld as before. A gateway could keep the markers that it has passed on, but only for minutes and until it restarts, while a backup is mostly hours old.

**Why it stays.** A Prometheus states how many samples each scrape had, so its next whole scrape now [ends the series](../ending-on-proof.md). Other pushers state nothing.

**Test.** `TestAWholeScrapeEndsAPushedSeriesWhoseMarkerARestoreHasLost`. `TestWithoutACountAMarkerThatARestoreHasLostIsNamedLikeAStalledQueue` has the twins.
`TestAPushedSeriesWhoseMarkerARestoreHasLostNamesNobody` is expected to fail.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.
