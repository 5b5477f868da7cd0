# A pair's result that gained a series, or slowed down, counted twice

**How it showed.** A healthy pair recorded a name without a colon every 10 s, and scraped every 5 s. When the result gained a series, one of the standby's evaluations was shown between two of the owner's, in clean answers. The same followed when both replicas slowed a rule.

**Found by.** An independent test of [the fix that made each result a target](a-rules-result-passed-for-a-dated-series.md), which had brought it.

**Cause.** A lane takes a new series that is off its `up`'s turns for dated, and gives it the scrapes' interval. That series became the witness of the result's target, so each replica seemed to miss every other turn. After a slower rule, the target likewise kept the old interval until a lane had seen three gaps of one series.

**Fix.** A result's target takes no interval from a series that its lane has for dated. It takes a longer one as soon as both replicas' newest evaluations show the very same gap, which costs a pass over its series at each decision. That was not timed.
Such a result can still change hands once when it gains a series, as at a failover.

**Test.** `TestAPairsResultThatGrowsIsShownOnce`, and the script `pairs/results.txt`.
