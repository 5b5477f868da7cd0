# An alerting rule on a selector with no name lacks the recorded series that merely keep its label

**How it showed.** With `record: r, expr: sum by (job) (x)`, a rule on `count({job="j"})` counts one series fewer than in Prometheus. A query warns of that.

**Found by.** A developer.

**Cause.** Recorded series are not stored, so to see one is to evaluate its rule. Nearly every rule may keep a label such as `job`.

**At first.** None. Seeing only the rules that set the label [was undone](absent-with-no-name-paged-falsely.md). Seeing all was tried. One recording rule that fails then fails every such alert, and so do over 500 that are sound, so `absent({job="j"})` could no longer page. Failing the alert whenever a rule might match does the same.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. Every selector is matched against the rules. One that fails gives such a selector no series, and mutes nothing.

**Test.** `TestARuleOnASelectorWithNoNameSeesTheRulesThatKeepItsLabel` in `internal/ruler`.

**Cost.** None.
