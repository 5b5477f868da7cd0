# A target is missing from clean answers between two senders (a limit)

**How it showed.** One sender removes a target, and another scrapes it a little later. Answers for the time in between lack it, and name nobody.

**Found by.** A reading of the journal.

**Cause.** A removal ends a target's series, and nothing revisits that when another sender has them.

**Fix.** If another sender has the same `up` within three intervals of its removal, the time in between is a gap in that target's series. A pair that removes a target and has it again has moved nothing.

Prometheus servers without a replica label share a lane. So the old one's markers ended a target that the new one had already scraped, and an independent test had clean sums of 15 to 19 for 20 after an overlap of 8 s.
The interval after the marker of an `up` that has just kept no single schedule is now named, and withholds nothing. That needs the new sender's first `up` and the old one's marker for `up` to have arrived.
At first the marker's own time counted too. That named each target that a real vmagent removed, since it dates its markers out of turn.

**What is left.** Until that scrape arrives, a target that moves has sent the same as one that is gone. To name or wait for both would do so at every scale-down. A longer pause is taken for a removal, and a Pushgateway's groups are not named.

**Cost.** Sums can be withheld for the seconds in which many targets were between two Prometheus servers. They were too low.

**Test.** `TestATargetIsNamedBetweenItsTwoSenders` and `TestARemovalIsNamedIfAnotherUnlabelledScraperHasJustBegun`. `TestATargetThatMovesIsCleanLikeOneThatIsGoneUntilItsNextScrape` has the twins.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Nobody scraped in the hole, and the sender said that the target was gone. Its twin holds until the next scrape. Naming it would name every scale-down.
