# A flapping Pushgateway that is sent by OTLP is named for too long (open)

**How it showed.** Behind an OpenTelemetry Collector, it was named at 41 steps where others were at 22 to 26. That took no outage.

**Found by.** A tester, on real processes.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None. It has only shown with a real OpenTelemetry Collector.
