# Alerts that another ruler evaluates resolve when their group is withheld (open)

**How it showed.** To Grafana's alerting, a dark depot's series is gone, and so its alert resolves.

**Found by.** The project's own developers or reviewers.

**Cause.** Such rulers read neither warnings nor the certificate.

**Fix.** For requests with `FromAlert: true`, which Grafana's alerting sends: a result that is withheld gets its last value from before that, dated at its own time. Refusing them whenever a group is withheld would keep every other depot from paging while one is dark.

**What is left.** Other rulers' requests look like a dashboard's, which must not get an old value.

**Cost.** A range query over 15 minutes for each such request, while something is withheld. It was tried with the header, and not with a real Grafana.

**Tests.** `TestARulerThatSaysWhatItIsKeepsTheAlertOfADarkDepot`, and `TestAnotherRulerGetsAnErrorOrTheAlertOfADarkDepot` in `internal/ruler`, which is expected to fail.
