# A failing target that dates its samples was clean for a while, if its collector had started in an outage

**How it showed.** A target with `track_timestamps_staleness` began to fail while the cluster was away, and its collector was restarted before the cluster was back. For up to an interval around the first contact, `up` was 0, the series was absent and nobody was named. The time before that was named `gap` and not `failing`. A test then showed that a short failure could go unnamed without that setting too. With it, a target that failed just as it was moved to another collector was clean for up to about 5 s, in 30 of 165 timings. The same fix has left none of those.

**Found by.** A tester of the clients and connectors.

**Cause.** Until its first contact a collector does not know the cluster's format, so it spools in the older one, which has no notes. The shard then goes from judging the series by its scrapes to judging it by its samples, and back. Each change forgot when the open failure had begun. The second also took the arrival of the spool for the time of the last scrape.

**Fix.** Each change notes the failure so far, and the last scrape that had a series is at least an interval before one that lacks it. The collector does not join spooled batches without notes to later ones that have some.

**Test.** `TestAFailureOfAStampedSeriesIsNamedThoughSomeScrapesHaveNoNotes` and `TestATargetWhoseTimestampsAreTrackedIsFailingIfItFailsJustAsItMoves` in `internal/collector/scraper`.

**Cost.** It changes what a shard makes of its log in format 5. A backlog can take one more batch for each megabyte.
