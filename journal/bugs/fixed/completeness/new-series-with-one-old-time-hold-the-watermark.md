# A stream of new series with one old timestamp held the watermark for a minute

**How it showed.** A punctual host also sent one new series a second, all with the same time. Answers about other series were up to 59 s behind, where 20 s beyond its interval and delay is promised. None was wrong or `stale`.
Early in a 30-minute run of a real pair of Prometheus 2.42 and 3.16, the watermark lagged by up to 55 s, which was not traced.

**Found by.** An independent test of pairs.

**Cause.** A first sample that is off its target's turns passes for a kubelet's. Such a series is complete only up to its newest sample, and may hold its whole producer's seal for 45 s and then 10 s more. Each new one renewed that.

**Fix.** From format 9, a dated series that has yet to show a usual delay holds its producer's seal only if its sample is under 10 s old. Otherwise it is `delayed`: only the requests that read it wait, within their `max_staleness`.
Naming it was not built, since a healthy kubelet's new container sends the same.

**Cost.** Summaries may take such a series' next samples as revisions. A request that reads it still waits for as long as its first sample was old, which is the only delay that it has shown.

**Test.** `TestNewSeriesWithOneOldTimeHoldNoAnswerBack` in `internal/roster`.
