# Alerts that another ruler evaluates resolve when their group is withheld (open)

**How it showed.** To Grafana's alerting, a dark depot's series is gone, and so its alert resolves.

**Found by.** The project's own developers or reviewers.

**Cause.** Such rulers read neither warnings nor the certificate.

**Fix.** None yet. Refusing their requests whenever a group is withheld would keep every other depot from paging while one is dark.

**Test.** `TestAnotherRulerGetsAnErrorOrTheAlertOfADarkDepot` in `internal/ruler`, which is expected to fail.
