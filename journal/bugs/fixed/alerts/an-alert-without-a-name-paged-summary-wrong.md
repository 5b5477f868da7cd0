# An alert on a selector without a metric name paged `VouchSummaryWrong`

**How it showed.** On one healthy server, `count({job="live"}) > 0` fired rightly, and so did the page: "missing from summaries and 4 from exact data".

**Found by.** An independent test of the fixes to the bucket.

**Cause.** The rule's answer was right. Its check was asked without the reading, and so as a client's query, in which such a selector also sees `ALERTS`. That holds the watermark short of the step which the rule has yet to decide, so the check was of a millisecond earlier.

**Fix.** The request that is offered for checking remembers that it was a rule's, and selects the same series.

**Test.** `TestARulesAnswerIsCheckedOnTheSeriesThatTheRuleSees` in `ruler`.

**Cost.** None.
