# A missing host's falling gauge was kept flat, and that confirmed a false alert

**How it showed.** Six queues drained at the same pace, and one host died. `sum(delta(queue[1m])) > -3300` paged that draining had slowed, and the opposite alert resolved. A gap of 40 s did the same to `deriv(sum(queue)[1m:5s])`.

**Found by.** A developer, who read how alerts are confirmed.

**Cause.** The confirmation carried a series on at its slope only if it rose. Any other kept its last value, which has no slope, and so bore out what the lack had caused.

**Fix.** If a rule asks for a series' change, by `delta`, `deriv`, an `offset` or the like, one that fell at each of its last five samples goes on falling, down to zero. One that moves unevenly keeps its mean slope of the last 10 minutes, in which noise weighs little. One that comes back lower is joined up. A rule on a gauge's level still gets its last value.

**Test.** `TestAMissingHostsFallingGaugeKeepsItsSlope` in `internal/ruler`, in which a real stall still pages at once.

**Cost.** Such an alert is unknown while only the missing host explains it, as for a rising series. A jump [at first passed for a trend](an-old-step-of-a-gauge-passed-for-a-trend.md).
