# A sibling that was scraped just after a removed target ended it early

**How it showed.** A pushed host had two healthy targets in one job, and one was removed. For 15 hosts of 150, its series ended under a second after their last scrape, and not at their markers. Sums were clean and too low for an interval.

**Found by.** A tester of recent fixes to the roster.

**Cause.** The other target's turn was within a tenth of an interval, so it counted as missed, and its scrape as the first of a successor.

**Fix.** A sibling whose next scrape comes on time has missed no turn, and is no successor. The rule is part of format 7.

**Test.** `TestASiblingThatIsScrapedJustAfterARemovedTargetDoesNotEndIt`.
