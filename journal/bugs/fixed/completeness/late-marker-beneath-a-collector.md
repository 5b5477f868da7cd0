# A late stale marker was dropped though no collector had its series at that time

**How it showed.** A collector took over a target, and then its Prometheus sent a backlog in which a series had ended minutes before. The marker was acknowledged and not saved. The time after it was named as a gap, and with `min_coverage=0` had the series' last value. This came with [the dropping of stray markers](pushed-markers-hid-a-collectors-samples.md), and was in no release.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A pushed marker was dropped up to 5 minutes before the collector's last scrape, whether or not the collector had the series then.

**Fix.** A marker is kept if it lies before its series' first sample, or in one of its gaps. So is one that is on its collector's schedule to the millisecond, however many scrapes before or after the last.
Random tests had such a marker dropped where a collector stated no intervals, and the series had missed every other scrape.

**Test.** `TestAMarkerFromBeforeACollectorHadItsSeriesIsSaved` and `TestAMarkerOnItsCollectorsScheduleIsSaved` in `internal/query`.
