# The simulation's oracle did not know that a slow scrape is waited for

**How it showed.** Seeds 92001056 and 92002163 found the watermark held back by more than anyone may be overdue.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A scrape took 13 s. Its collector now says so, and is waited for instead of being called absent. The oracle allowed only for a pusher's usual delay.

**Fix.** It also allows for what each collector last said of a scrape in flight, and for no more.

**Test.** The first seed is in `TestSeedsThatFoundBugs`.
