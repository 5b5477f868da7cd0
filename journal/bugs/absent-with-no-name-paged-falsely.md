# `absent({team="x"})` paged though a recording rule had that label

**How it showed.** That alert fired for good. A query with such a selector had no warning if it also called `info`, and nor had a lookup with no selector.

**Found by.** A developer.

**Cause.** A selector with no name [evaluated no rule, and only warned](selectors-without-a-name-lacked-recorded-series.md). An alerting rule hears no warnings.

**Fix.** In a query or a rule, it sees the names whose rules set a label that it asks for: in their `labels`, by a function, or through a rule that they use. [Rules that merely keep the label](a-selector-with-no-name-in-a-rule.md) stay unseen. Only the second argument of `info` is now spared the warning. A lookup with no selector warns if rules set the label that it lists.

**Test.** `TestARuleOnASelectorWithNoNameSeesTheRulesThatSetItsLabel` and `TestASelectorWithNoNameSaysThatItLacksRecordedSeries` in `internal/ruler`.

**Cost.** Such a query takes as long as those rules, and fails if one does or if there are over 500. Add `__sent__=""` to do without them.
