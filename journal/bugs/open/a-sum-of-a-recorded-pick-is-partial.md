# A sum of a recorded minimum can be a partial total (open)

**How it showed.** A rule recorded `min` of the depots' sums, and two of one depot's three hosts were dark. The recorded name was withheld, but `sum` of it gave that depot's total, with only a warning.

**Found by.** Reading the fix for [rankings](../fixed/completeness/rankings-show-a-dark-group.md).

**Cause.** Under an aggregation that merges, coverage sees through a rule to its producers, and so without the values that say what the rule picked.

**Fix.** None has been tried. A rule's evidence would have to keep what it picked apart from what else is withheld.

**Test.** `TestNoSumOfARecordedMinimumHasAPartialTotal` in `internal/ruler` is expected to fail.
