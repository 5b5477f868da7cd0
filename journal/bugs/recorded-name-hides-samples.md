# A recording rule hid the samples that were sent under its name, in clean answers

**How it showed.** A rule recorded `job:x{site="hq"}`, and an edge Prometheus sent `job:x{site="edge"}`. A query for the latter was clean and empty. `{__name__=~"job:.*"}` was clean, and lacked the former.

**Cause.** Every selector with exactly that name was replaced by the rule, and no other was.

**Fix.** A selector that the rules' own labels rule out reads the saved samples. Any other still sees only the rule, since a Prometheus with the same rule sends the same numbers under its external labels, and a sum of both would be double. But an answer that leaves out either kind now says so, and is not clean. An alerting rule does not heed that warning.

**Test.** `TestNoAnswerIsCleanIfARecordedNameHidesSeries` in `internal/ruler`.

**Cost.** A query on a recorded name also asks the rosters about that name. While a Prometheus sends the results of the same rules, such answers have a warning.
