# Two oracles asked for series that had ended

**How it showed.** Seed 7800520 of `TestSeeds` and fleet 6701103 reported something missing and not named.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** The oracles were wrong. In the first, a collector signed off, started again, and was cut off before it had sent anything. Then a push brought its producer back, and the oracle asked for the series that the sign-off had ended. In the second, a series had one sample and then ended while its scrapes failed. The ledger left out the ending for want of a usual interval, and so wanted the series in a sum for five more minutes.

**Fix.** A scrape is not owed if every scraped series had been signed off before it and has had no sample since. The ending of a scraped series always counts. One that ended while it was failing stays ended when others of its sum are excused, as in the untidy fleet 9301265.

**Test.** The seeds are in `TestSeedsThatFoundBugs` and `TestSeedsOfAFleetThatOnceFailed`.
