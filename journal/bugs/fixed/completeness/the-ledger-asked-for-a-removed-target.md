# The ledger asked for a target half a minute after its removal

**How it showed.** In untidy seed 11100195 a target was removed while its collector was down. A step 31 s later was clean, and its window lacked a scrape from before the removal.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** That is right, as a series ends with its target. But the ledger knew only the time of the next scrape, and the collector's sign-off had that of its last seal, 5 s sooner. The step lay between the two.

**Fix.** The ledger is told of removals. After one, it allows a sign-off to be dated up to 10 s before that scrape.

**Test.** The seed is in `TestSeedsOfAFleetThatOnceFailed`.
