# `/federate` refuses a selector that matches everything (open)

**How it showed.** `match[]={job=~".*"}` got a 400. Prometheus serves it, and many configurations have it.

**Found by.** An independent test of setups from public bug reports.

**Cause.** `/federate` shares its parsing with the look-ups, which demand a matcher that needs a value.

**Fix.** None has been tried.

**Test.** `TestFederationTakesASelectorThatMatchesEverything` in `internal/server/api/promapi` is expected to fail.
