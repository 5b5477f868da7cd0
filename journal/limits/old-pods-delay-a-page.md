# The last values of replaced pods can delay a page or a resolution by five minutes (a limit)

**How it showed.** In simulated time. Pods were replaced, without stale markers, by ones that took no connections. `sum(connections) < 350` paged only once the old values had left the lookback, as it would in a Prometheus that is pushed to.

**Found by.** A developer, while fixing [the false pages of the same cause](../bugs/fixed/alerts/a-deploy-paged-on-the-old-pods-last-values.md).

**Cause.** The markers that replaced pods left out are made up only at steps at which an alert would change. Here their last values keep it from changing.

**Earlier attempts.** None. Making them up at every step would do, but takes a slot for raw samples at each step of each such rule, for as long as any deploy goes on. In a large fleet one always does, and rules that wait for those slots [go unconfirmed](../bugs/fixed/alerts/alerts-that-cannot-be-confirmed.md). That was not measured.

Nor can a job's report always be told from a pod's state. A series that lasted under two minutes, or is not `up` and changed only in its last two, gets no marker, so the last values of such pods can still raise an alert. Any other gets one, so the last value of a long run that the next soon replaces may be gone before a `for` is over.

**Fix.** [Every reading](../decisions/alerts/two-readings.md) has the markers, on top of summaries, so no page is delayed. What stays is a limit: a pod's state and a job's report can send the same samples.
Reading such a series both ways would not help. The job's page would be held back, and `VouchRulesUnknown` would page in place of the pod's.

**Test.** `TestTheLastValuesOfBriefPodsAreTakenForReportsAndCanPage` pins the limit. `TestTheLastValuesOfReplacedPodsDelayNoPage` in `internal/ruler`. `TestABriefSeriesIsTakenForAReportAndALongOneForAState` has the twins.

**Reopened.** This was listed as a limit. Equal bytes show only that two histories get the same answer, and not that it must be this one.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Prometheus keeps those values for five minutes too. Its twin holds with the report of a job.
