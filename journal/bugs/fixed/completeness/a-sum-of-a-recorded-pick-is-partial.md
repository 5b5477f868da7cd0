# A sum of a recorded minimum can be a partial total

**How it showed.** A rule recorded `min` of the depots' sums, and two of one depot's three hosts were dark. The recorded name was withheld, but `sum` of it gave that depot's total, with only a warning.

**Found by.** Reading the fix for [rankings](rankings-show-a-dark-group.md).

**Cause.** Under an aggregation that merges, coverage sees through a rule to its producers, and so without the values that say what the rule picked.

**Fix.** A rule's evidence keeps what it has picked apart from what else is withheld. A reader's `Picker` follows that up from the selector, as it would from the rule's text. So `max` of a recorded `min by (depot)` still shows a sound depot.

**Cost.** A rule's picks are found as if an aggregation were above them. So while a total is withheld, a recorded ranking, or an extreme that lacks too much as a whole, evaluates its members a second time for those steps. A query of the same text need not.

**Test.** `TestNoSumOfARecordedPickHasAPartialTotal` and `FuzzNoWayOfWritingAPickShowsAPartialTotal` in `internal/ruler`. The second holds 80 ways of writing a pick to plain arithmetic, for what is shown and what is withheld.
