# A bare range of a recorded name lacks what was sent under it

**How it showed.** `max_over_time({__name__=~"job:.*"}[1m])` had what was sent under those names, and not what rules record, and an alerting rule did not heed the warning. `absent` of such a pattern lost its labels, and `info` with one failed. A bare `job:x[1m]` has only the rule's series.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A recorded range is a subquery, and PromQL cannot join ranges. `absent` and `info` take more from a selector than its samples.

**At first.** A function is now applied to each name that the pattern matches. The results carry their name in a label while they are joined, so taking that off reports a clash just where Prometheus does. `absent` keeps its labels. What is left is a range that is the whole query, which no expression can join and no rule can have, and the second argument of `info`, which can only be looked up among saved series. Both warn, and an alerting rule with such an `info` fails.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. A name is resolved in `Select`, where recorded and sent series are joined whatever the selector is part of.

**Test.** `TestAPatternHasRecordedSeriesInAnyFunction` and `TestARuleOnARangeOverAPatternSeesRecordedSeries` in `internal/ruler`, and `TestABareRangeOfARecordedNameHasWhatWasSent`.
