# A target that moves can be clean and absent for a moment if its next sender fails just then

**How it showed.** In 3 of 3,600 random moves between a collector and a Prometheus or a pair, in simulated time, the history kept a clean hole of up to 4 s. Each time the next sender had reached the target, and then failed around the time of the move.
A target that leaves a collector is also clean and absent until its Prometheus's next zero, if each earlier zero had the very millisecond of one of the collector's scrapes.

**Found by.** A developer, while fixing [the move to a slower sender that has failed](a-move-to-a-slower-sender-that-has-failed.md).

**Cause.** By the code, a marker that arrives after a later one names only one of its series' intervals, which need not reach that one. That fits two of the three, and the cause of the third, with a pair, is not known. A zero at the time of a saved sample is refused as a second value, and so shows neither a failure nor a second sender.
Series with their target's own timestamps are left out of that fix, and were not tried.

**At first.** None has been tried for these.

**Fix.** Each sender's `up` is in a lane of its own, so no zero is refused or misplaced, and [its failure covers the target's series](../../../decisions/completeness/ending-on-proof.md).

**Test.** `TestATargetThatMovesToAPrometheusThatFailsAtTheCollectorsOwnTimesIsNeverCleanAndAbsent` and `TestATargetWhoseNextSenderFailsJustAsItMovesIsNeverCleanAndAbsent`.
