# A pair that is federated through one address can count twice (open)

**How it showed.** A balancer takes the two servers strictly in turn. If they scrape half as often as they are federated, a clean `count_over_time` is doubled.

**Found by.** A developer, in [fixing the plain case](../fixed/pairs/a-pair-behind-one-address-lost-half.md), on the collector's and the shard's code with a fake clock. That fix brought it: 0.6 counts this case rightly, and halves the plain one.

**Cause.** The collector learns that the servers are slower than itself only from a sample that one repeats. Here each is asked once for each of its scrapes, so none does, and the two can send just what a pair that is twice as quick would.

**Fix.** None. Taking the other server's sample only half of its step after the last was rejected on paper: at equal intervals the two servers' samples can be any time apart, and half would be lost.
A sample's age could show the slower servers at some phases, but a slow scrape or a wrong clock would pass for that. It was not built.

**Test.** `TestAPairThatIsFederatedInTurnAndTwiceAsOftenHasEachTurnOnce` in `internal/collector/scraper` is expected to fail.
