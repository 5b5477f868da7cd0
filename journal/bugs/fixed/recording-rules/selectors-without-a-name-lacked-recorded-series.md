# Selectors with no name and lookups by a pattern lacked recorded series, and a rule's `@ end()` meant the query's

**How it showed.** `{team="x"}` lacked the series of a rule that sets that label, with no warning. `series` and label values had nothing for `{__name__=~"job:g|z"}`, though a query had. A graph of a rule `sum(g @ end())` had the last value at every step.

**Found by.** A tester of the core.

**Cause.** Only selectors with a matcher on the name were checked for the rules that they do not see. Lookups evaluated only exact names. A rule's expression was pasted into the query as it was.

**Fix.** A selector with no name is treated like `{__name__=~".+"}`: it does not evaluate every rule, and a query or a lookup warns of that. A lookup evaluates each recorded name that its pattern matches, unless it only asks which names do. As a rule is expanded, its `start()` and `end()` become its own step, and its `step()` and `range()` those of an instant query. Inside a subquery PromQL cannot express that, so [only an instant query is answered](../alerts/an-old-rule-froze-alerts-and-edits.md).

**Test.** `TestASelectorWithNoNameHasRecordedSeries`, `TestLookUpsByAPatternFindRecordedSeries` and `TestTheStartAndTheEndOfARuleAreItsOwnStep` in `internal/ruler`.

**Cost.** A lookup by a pattern takes as long as its rules, and fails if one does. An alerting rule hears no warnings, which is [a known issue](absent-with-no-name-paged-falsely.md).
