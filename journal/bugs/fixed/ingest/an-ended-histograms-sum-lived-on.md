# An ended OTLP histogram's sum lived on

**How it showed.** When a target left a real OpenTelemetry Collector, `sum(took_sum) / sum(took_count)` was a clean 1 for 0.5.

**Found by.** An independent test of connectors.

**Cause.** The Collector's marker is a point with no sum, and Prometheus's translator then writes none for `_sum`.

**Fix.** A point with no recorded value ends the sum too.

**Test.** `TestAHistogramsMarkerEndsItsSumThoughItStatesNone`.

**Cost.** A histogram that never had a sum leaves a series with only a marker.
