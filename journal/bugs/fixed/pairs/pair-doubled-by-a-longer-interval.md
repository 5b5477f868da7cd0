# A pair whose interval was raised was counted twice from then on

**How it showed.** Both replicas went from 15 s to 30 s. For half of all phases, every later scrape was saved from both. This came with [the filling of holes](../ingest/pair-drops-scrapes.md), and was in no release.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The followed replica was held to its former interval, so each long gap was a hole or a failover. Each of those kept the new interval from being proven.

**Fix.** The other replica's own gaps tell a longer interval from lost scrapes. While a series is slowing, a sample that would fill a hole waits for its replica's next. If two gaps of each replica are alike, that is the interval.

**Test.** `TestAPairWhoseIntervalIsRaisedIsCountedOnce` in `internal/collector/receive`.

**Cost.** A hole can be filled up to two scrapes later, and is named until then. The rule is part of format 5.
