# An old step of a missing host's gauge passed for a trend, and confirmed a false page

**How it showed.** `workers` had gone from 8 to 4 on all hosts five minutes before one target began to fail. `sum(workers) < sum(workers offset 1m)` fired. No release had this.

**Found by.** A tester of [the fix for falling gauges](a-missing-hosts-falling-gauge-was-kept-flat.md).

**Cause.** The gauge was carried on at its mean slope of ten minutes, which one jump is enough to tilt.

**Fix.** It takes the gentler slope of the two halves of that time. It keeps its value if those disagree in sign, or if it has changed fewer than four times.

**Test.** `TestAnOldStepOfAMissingHostsGaugeIsNoTrend` in `internal/ruler`.

**Cost.** A gauge that began to move unevenly only in the later half keeps its value, as all did before that fix.
