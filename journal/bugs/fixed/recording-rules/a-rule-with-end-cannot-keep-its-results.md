# A recording rule that has `end()` inside a subquery and keeps its own results always fails

**How it showed.** With the rule `r = max_over_time((x and topk(1, x @ end()))[2m:1m]) or r`, even an instant query of `r` fails. Version 0.2 answered it.

**Found by.** A tester of the fix for [such rules](../alerts/an-old-rule-froze-alerts-and-edits.md).

**Cause.** `or r` is evaluated as a subquery over the rule's last hour. There `end()` would have to mean each of the rule's steps, which PromQL cannot express inside a second subquery.

**At first.** None. Leaving `end()` at the query's time was tried, as 0.2 did. The answer then lacked the host that had been the busiest before, which is the very series that `or r` is there to keep. An error is better than that. The right answer takes a query of its own for each step of that hour, and a rule can only be pasted into one query.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. Each step of such a rule is an instant query of its own, as in Prometheus.

**Test.** `TestARuleWithTheEndInsideASubqueryKeepsItsOwnResults` in `internal/ruler`.
