# A selector that takes any name has a Prometheus's copy beside a rule's result (open)

**How it showed.** Vouch and a Prometheus had the same rule. An export of everything had both results, so a sum of 50 became 100 for its reader. So do `/federate` and remote read of `{job="a"}`, as a query of that does.

**Found by.** Independent tests of federation and of the guide to moving over.

**Cause.** Such a selector leaves nothing out, since nothing on a series tells a copy from another site's result.

**Fix.** Cutting whatever may be a copy [lost those results](../fixed/recording-rules/an-edges-results-left-no-trace.md), and was undone. Telling the sure copies at a cut has not been tried.

**Test.** `TestNoSelectorOfAnyNameHasACopyBesideItsRulesResult` in `internal/server/api/promapi` is expected to fail.
