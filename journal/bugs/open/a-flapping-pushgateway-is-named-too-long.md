# A flapping Pushgateway that is sent by OTLP is named for too long (open)

**How it showed.** Behind an OpenTelemetry Collector, it was named at 41 steps where others were at 22 to 26. That took no outage.

**Found by.** A tester, on real processes.

**Cause.** Its groups are producers with no `up`, so the times of one of their series must show how many senders they have. Failures that recur evenly leave a repeated pattern of uneven gaps, which `sources.sharedPeriod` takes for several timers.
The group is then a `conflict`. With two failed scrapes in every five, that began at the third failure, and still held 15 minutes after the last. We found this with played exports, and did not run the Collector again.

**Not fixed.** The turns at which the Pushgateway's scrape failed could count as the sender's times. That was not tried.

**Test.** `TestAFlappingPushgatewayIsNamedOnlyWhereItFailed`, which is expected to fail. The same failures must be named exactly by remote write, and by OTLP for a target of its own.
