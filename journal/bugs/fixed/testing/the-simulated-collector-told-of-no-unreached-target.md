# The simulation's collector never said that it had yet to reach a target

**How it showed.** In untidy fleet 28000234, a target with `honor_labels` was failing, and its collector lost its folder twice. The shard then ended its series, and an answer lacked them and named nobody.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** A real collector says that it has a target which it has not reached, and the shard then ends no series that could be that target's. The simulation plays the scraper's part itself, and left that out. The real scraper passes the same story, and fails it in the same way if it is kept from saying so.

**Fix.** The simulated collector says it too.

**Test.** The seed, in `TestSeedsOfAFleetThatOnceFailed`, and `TestAFailingTargetIsNotEndedThoughItsCollectorLosesItsFolderTwice` with the real scraper.

**Cost.** None.
