# Alerts that another ruler evaluates resolve when their group is withheld (a limit)

**How it showed.** To Grafana's alerting, a dark depot's series is gone, and so its alert resolves.

**Found by.** The project's own developers or reviewers.

**Cause.** Such rulers read neither warnings nor the certificate.

**Fix.** [A ticket says so](../bugs/fixed/alerts/other-rulers-were-withheld-from-in-silence.md). Two that would keep the alert were built for queries with `FromAlert: true`, which Grafana's alerting sends, and both were undone:

- Giving a withheld result its last value. That was up to 15 minutes older than `max_staleness` allows, and could have paged.
- Refusing the query while a result that it had is withheld. Grafana's usual rule asks for bare values, and applies the threshold itself. In an independent test of clients, one crash-looping target of 20 had all 12 evaluations refused, so a healthy host that was hot never paged. That is worse than the bug.

The API has no way to call one result unknown. Other rulers' requests also look like a dashboard's.

**Test.** `TestAnotherRulerSeesADarkDepotOnlyWithoutMinCoverage` in `internal/ruler`, which pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The API cannot call one result unknown, and they ignore the warning. With min_coverage=0 they get what Prometheus gives.
