# The small fleet's test failed now and then after a collector's restart

**How it showed.** `TestASmallFleet` failed one run in about twenty on a busy machine: groups were withheld at one step though none of their samples was missing.

**Found by.** The project's own tests or fault scenarios.

**Cause.** The check was wrong, since it had lost its excuse for a restart. A collector that is restarted may skip a scrape, which is a gap to a server. But this fleet's exporters serve 7 s ahead, and so may make up for it, and the check went by the samples alone.

**Fix.** It excuses the time between the two scrapes around a restart, if they are too far apart to be one interval. The excuse that had been removed was 32 s around any restart.

**Test.** With a slower restart just before a step, the check failed on 7 of 24 records before, and on none after. `TestOnlyARestartThatSkipsAScrapeExcusesWithholding` has the bounds of the excuse.
