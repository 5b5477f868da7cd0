# A graph that raw samples would answer is refused for its summaries (open)

**How it showed.** A graph of 12,000 short-lived pods was answered. Asked again over a little less time, it got a 422 for memory at every try. `source=exact` answered it.

**Found by.** An independent test of held views.

**Cause.** The second look goes to summaries, where a placeholder reserves up to 256 points for each series. That refusal is returned, and raw samples are not tried.

**Fix.** None has been tried.

**Test.** `TestAGraphThatRawSamplesAnswerIsNotRefusedForItsSummaries` in `internal/query` is expected to fail. It declares the query, where the first case was held.
