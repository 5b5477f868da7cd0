# `/federate` refused a selector that matches everything

**How it showed.** `match[]={job=~".*"}` got a 400. Prometheus serves it, and many configurations have it.

**Found by.** An independent test of setups from public bug reports.

**Cause.** `/federate` shared its parsing with the look-ups, which demand a matcher that needs a value.

**Fix.** It takes any selector, and counts its series as remote read does, with `__name__!=""`. That costs nothing.

**Test.** `TestFederationTakesASelectorThatMatchesEverything` in `internal/server/api/promapi`.
