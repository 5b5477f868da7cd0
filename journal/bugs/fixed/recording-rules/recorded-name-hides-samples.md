# A recording rule hid the samples that were sent under its name, in clean answers

**How it showed.** A rule recorded `job:x{site="hq"}`, and an edge Prometheus sent `job:x{site="edge"}`. A query for the latter was clean and empty. `{__name__=~"job:.*"}` was clean, and lacked the former.

**Found by.** The outside review of 0.2.

**Cause.** Every selector with exactly that name was replaced by the rule, and no other was.

**Fix.** A first fix only warned, which no alerting rule heeds. Now a query asks the rosters whether anything was sent under its recorded names, and the raw stores for what those have forgotten. If so, the selector becomes `rule or sent`, and a function of a range is applied to each. A regular expression on the name gets the rules that it matches. What [may be a copy](../alerts/copies-of-recorded-series-count-twice.md) is left out, with a warning. Where one side of an `or` is dark, an alerting rule still fires for what is sure of the other. A bare range, and a regular expression that matches any name, still only warn, as PromQL cannot join ranges.

**Test.** `TestARecordedNameHasWhatWasSentUnderItToo`, `TestARulePagesForWhatWasSentUnderARecordedName`, `TestASenderOfRecordedSeriesThatGoesDarkMutesNoPage`, `TestARuleThatReadsWhatWasSentWaitsForNoExactQuery`, `TestWhatWasSentUnderARecordedNameIsFoundAfterItsSeriesIsForgotten` and `TestTheResultsOfAPrometheusWithTheSameRuleAreNotCountedTwice` in `internal/ruler`.

**Cost.** A query on a recorded name needs every shard that may have such a series. One that finds any, or that matches recorded names by a regular expression, is not the query in the plan, and is answered from raw samples until it is learned, as an alerting rule then is too. It waits for the sender, and is withheld where that is absent.
