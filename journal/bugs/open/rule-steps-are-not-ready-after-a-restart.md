# Recording rules' steps are not ready after a restart (open)

**How it showed.** With 1,000 SLOs, queries of recorded names get 429s for about a minute after a restart. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** Steps are kept only in memory, and are computed when they are first read.

**Fix.** None yet.

**Test.** `TestARulesStepsAreReadyAfterARestart` in `internal/ruler` is expected to fail. In place of very many rules, it leaves the request no time for one.
