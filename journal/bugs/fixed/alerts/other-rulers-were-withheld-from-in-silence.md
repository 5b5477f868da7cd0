# Results were withheld from other rulers in silence

**How it showed.** To Grafana's alerting, a dark depot's series is gone, and so its alert resolves. Nobody was told.

**Found by.** The project's own developers or reviewers.

**Cause.** Such rulers read neither warnings nor the certificate.

**Fix.** A server that withholds a result from one raises the ticket `VouchOtherRulerBlind`, with the query, once for each team. It knows them by `FromAlert: true`, which gateways now pass on, or by a user agent that begins with `vmalert` or `Thanos/`. Neither Grafana nor those two were at hand, so only the header was tried, by a plain client.
That their own alert resolves [remains](../../../limits/other-rulers-resolve-withheld-alerts.md). A `min_coverage` for each token was not built: the data source's URL or a comment in the query already sets it for one caller.

**Cost.** None for an answer that withholds nothing.

**Test.** `TestWhatIsWithheldFromAnotherRulerRaisesATicket` in `tools/alerts`, and `TestWhatIsWithheldFromOtherRulersIsOneAlertForEachTeamUntilItEnds` in `internal/ruler`.

**A bug of the fix.** An independent test of it replaced a pod without stale markers. The old pod's own rate was withheld, and so a healthy rollout raised the ticket. An answer that names only producers who have been replaced now raises none, as `TestAReplacedPodBlindsNoOtherRuler` shows.
A pod that is silent before its successor has begun still does, since it may as well be cut off.
