# The simulation's oracle did not know that a sign-off names a scrape that was due

**How it showed.** Seed 10481 of `TestSeeds` failed because a step was withheld. After a day's suspension, each host got one pushed sample, and its collector signed off 20 s later and then scraped again. The interval was 15 s.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** Vouch was right: a scrape was due in those 20 s and never made, and [a sign-off names that](../completeness/a-sign-off-hid-a-missed-scrape.md). The oracle took a series for complete unless two of its samples were an interval and a half apart.

**Fix.** The oracle also allows for the time from a turn without a sample until a sign-off of the series' own collector whose seal is more than a second past that turn, or a tenth of a shorter interval. It demands all that it did at every other time.

**Test.** The seed, in `TestSeedsThatFoundBugs`.

**Cost.** None.
