# A rule that caught up misread another group's `ALERTS`

**How it showed.** A rule had `unless on () ALERTS{alertname="Maintenance"}`. After an outage it caught up before that rule did, and paged. Prometheus did not.

**Found by.** Independent tests on real processes.

**Cause.** A rule waited only for those before it in its own group. `ALERTS` carried the last state of any other over the whole outage.

**Fix.** It also waits for the earlier steps of each rule whose alerts it may read. Since those are strictly earlier, no two rules wait for each other.

**Test.** `TestARuleOnAlertsDoesNotOvertakeOneOfAnotherGroup` in `internal/ruler`.

**Cost.** When a rule stalls, its readers wait once, until it counts as behind.
