# A leap of a collector's clock passed for a slow scrape

**How it showed.** In seed 93101193 a clock leapt by 3 minutes while a scrape was in flight. A host that had been down was then only `absent`.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** The collector said that the scrape held its seal back by that much. It knew better only for the first batch after the leap.

**Fix.** A scrape that was in flight across a leap of over a minute is not waited for.

**Test.** `TestSeedsThatFoundBugs`.
