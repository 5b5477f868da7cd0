# One replica's failed scrapes withheld a pair's recorded series

**How it showed.** The replica that was shown could not reach its targets. Sums of its recorded rates were refused until its window had emptied, though the other scraped and evaluated all along.

**Found by.** An independent test with a real pair.

**Cause.** The lane names a result by its host's `up`. But the result's target has no `up`, and its owner's samples went on coming, so each was published without a decision.

**Fix.** While the owner fails to scrape the host, its results are decided turn by turn, and the other's are better. That costs a look for the host's `up` in each batch of a pair's results, which was not timed. [Some of it is left](../../open/a-cut-off-replica-shows-in-results.md).

**Test.** The script `pairs/results.txt`.
