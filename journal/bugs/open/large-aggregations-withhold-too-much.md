# Very large aggregations withhold more than their coverage demands (open)

**How it showed.** An aggregation over more than 256 rules is withheld wherever one of its series is. So is one over a rule that reads another with an `offset`, if neither that nor its own interval is a multiple of the other's interval. A long graph withholds its older points that lacked any producer. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** Finding which producers fed each group is bounded, and beyond the bound the safe side is taken.

**Fix.** [Other offsets are followed now](../fixed/recording-rules/an-odd-offset-withheld-a-sum.md). For the rest there is none yet. Series' lifetimes would have to be in the store's index.

**Test.** `TestASumOverManyRulesIsShownWithoutOneHost` in `internal/ruler` is expected to fail. It has no long graph.
