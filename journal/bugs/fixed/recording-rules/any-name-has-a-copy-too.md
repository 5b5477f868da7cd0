# A selector that takes any name had a Prometheus's copy beside a rule's result

**How it showed.** Vouch and a Prometheus had the same rule. An export of everything had both results, so a sum of 50 became 100 for its reader. So had `/federate`, remote read and a query of `{job="a"}`.

**Found by.** Independent tests of federation and of the guide to moving over.

**Cause.** Such a selector left nothing out, since nothing on a series tells a copy from another site's result. Cutting whatever may be a copy [lost those results](an-edges-results-left-no-trace.md).

**Fix.** One `copyFinder` serves queries and the ways out. A selector that takes any name leaves out the sure copies, whose sender sends the rule's inputs with the same added labels, and keeps the rest.
A way out settles which are sure while its request runs, by what was sent in its own time. A sure copy is no gap, so an export says that it leaves it out, and succeeds.

**Cost.** A pattern asks the rosters about each recorded name that it matches. In return it evaluates the steps before its range only for names under which something was sent. Neither was timed.
Such a query now warns, as one by name does. The rosters are the newest, so an import of a site's inputs can make its copies sure within the life of a cut.
A copy whose inputs come by another way, as from a collector, is not sure, and stays.

**Test.** `TestNoSelectorOfAnyNameHasACopyBesideItsRulesResult` and `TestEveryWayOutAgreesWithAQuery` in `internal/server/api/promapi`.
