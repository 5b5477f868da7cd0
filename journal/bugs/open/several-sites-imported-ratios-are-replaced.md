# A rule over several sites still replaces imported results that do not merge (open)

**How it showed.** Two sites imported their results of `avg(count_over_time(x[1h]))`, 60 and 50. In the first hour, the rule that reads both gave 31, from its unfilled window.

**Found by.** The author of [the fix for one site](../fixed/recording-rules/a-rule-replaces-imported-results.md).

**Cause.** One result has several copies. Their values give its own only if the rule ends in `sum`, `count`, `min` or `max`, and every site has imported them.

The reverse happens if no label tells two imports apart, and only one has results. Its average or ratio then passes for that of both.

**Fix.** None. Showing the copies in the result's place was tried twice, and made rules that read it count twice. Withholding those steps has not been tried.

**Test.** `TestNoUnfilledWindowReplacesSeveralSitesResults` and `TestOneOfTwoUnlabelledImportsDoesNotGiveTheAverageOfBoth` in `internal/ruler` are expected to fail.
