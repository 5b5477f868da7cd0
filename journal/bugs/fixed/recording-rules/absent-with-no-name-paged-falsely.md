# `absent({team="x"})` pages though a recording rule has that label

**How it showed.** That alert fired for good. A query with such a selector had no warning if it also called `info`, and nor had a lookup with no selector.

**Found by.** A developer.

**Cause.** A selector with no name [evaluated no rule, and only warned](selectors-without-a-name-lacked-recorded-series.md). An alerting rule hears no warnings.

**At first.** Only of the warnings. The second argument of `info` alone is now spared one, and a lookup with no selector warns if rules set the label that it lists.

Having the selector see the rules that set its label was tried, and undone. A tester showed that one failing rule that relabels `instance`, or 50 sound ones, then muted `absent({instance="h"})` and failed every such query. A page that somebody else's edit silently loses is worse than a false one that shows as soon as its rule is loaded.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. Every selector is matched against the rules. One that fails gives such a selector no series, and mutes nothing.

**Test.** `TestARuleOnASelectorWithNoNameSeesTheRulesThatSetItsLabel` in `internal/ruler`. `TestASelectorWithNoNameHasRecordedSeries` shows the warnings, and `TestUnrelatedRecordingRulesMuteNoRuleOnASelectorWithNoName` fails with the fix that was undone.

**Cost.** None.
