# A pair that is federated through one address can have twice or half its samples (open)

**How it showed.** A balancer takes the two servers strictly in turn. If they scrape half as often as they are federated, a clean `count_over_time` is doubled. If one of them is cut off from a host, it is halved.

**Found by.** A developer, in [fixing the plain case](../fixed/pairs/a-pair-behind-one-address-lost-half.md), on the collector's and the shard's code with a fake clock. That fix brought the first case: 0.6 counts this case rightly, and halves the plain one.

**Cause.** The collector learns that the servers are slower than itself only from a sample that one repeats. Here each is asked once for each of its scrapes, so none does, and the two can send just what a pair that is twice as quick would.
In the second case a scrape of the broken server lacks the series, which is also how it would end.

**Fix.** None. Taking the other server's sample only half of its step after the last was rejected on paper: at equal intervals the two servers' samples can be any time apart, and half would be lost.
A sample's age could show the slower servers at some phases, but a slow scrape or a wrong clock would pass for that. It was not built.

**Test.** `TestAPairThatIsFederatedInTurnAndTwiceAsOftenHasEachTurnOnce` and `TestAPairThatIsFederatedInTurnHasEachTurnThoughOneServerIsCutOff` in `internal/collector/scraper` are expected to fail.
