# A host that was steadily behind never paged

**How it showed.** One of two pushers had a clock that was 90 s slow. `disk_used > 90` did not page for it in 150 s, though `max(disk_used) > 90` and Prometheus did.

**Found by.** Independent testers, on real processes.

**Cause.** Rules wait for late hosts only if all are late. This one was missing at every step, so its own group always had nobody left, and nothing could fire or resolve there.

**Fix.** If all that such a group lacks is merely late, the rule is also evaluated at the last step that those samples reach. Where that agrees with the present step, it decides. Waiting for the host would have delayed everybody's pages.

**Cost.** Two more readings for each step at which a late host has a result or an alert. A rule whose window is shorter than the delay is empty at the present step, and so [still does not page](held-pages-come-late-or-never.md).

**Test.** `TestAHostThatIsSteadilyBehindHasItsAlertsDecidedOnItsSamples` in `internal/ruler`.
