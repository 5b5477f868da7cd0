# A target is missing from clean answers between two senders (open)

**How it showed.** One sender removes a target, and another scrapes it a little later. Answers for the time in between lack it, and name nobody.

**Found by.** A reading of the journal.

**Cause.** A removal ends a target's series, and nothing revisits that when another sender has them.

**Fix.** If another sender has the same `up` within three intervals of its removal, the time in between is a gap in that target's series. A pair that removes a target and has it again has moved nothing.

**What is left.** Until that scrape arrives, a target that moves has sent the same as one that is gone. To name or wait for both would do so at every scale-down. A longer pause is taken for a removal, and a Pushgateway's groups are not named.

**Cost.** Sums can be withheld for the seconds in which many targets were between two Prometheus servers. They were too low.

**Test.** `TestATargetIsNamedBetweenItsTwoSenders`. `TestATargetThatMovesIsCleanLikeOneThatIsGoneUntilItsNextScrape` has the twins, and is expected to fail.
