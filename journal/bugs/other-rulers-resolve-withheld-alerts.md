# Alerts that another ruler evaluates resolve when their group is withheld (open)

**How it showed.** To Grafana's alerting, a dark depot's series is gone, and so its alert resolves.

**Found by.** The project's own developers or reviewers.

**Cause.** Such rulers read neither warnings nor the certificate.

**Fix.** An instant query with `FromAlert: true`, which Grafana's alerting sends, is refused while a result that it had is withheld. Refusing for any withheld group would stop most alerts of a large fleet.
Giving such a result its last value was built first, and undone: it was up to 15 minutes older than `max_staleness` allows, and could have paged.

**What is left.** Other rulers' requests look like a dashboard's, which must not get an old value.

**Cost.** The rule's other results do not page meanwhile, for up to 15 minutes. A range query over 15 minutes for each such request, while something is withheld. It was tried with the header, and not with a real Grafana.

**Tests.** `TestARulerThatSaysWhatItIsKeepsTheAlertOfADarkDepot`, and `TestAnotherRulerGetsAnErrorOrTheAlertOfADarkDepot` in `internal/ruler`, which is expected to fail.
