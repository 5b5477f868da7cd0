# A sample that was too old was named for minutes after the next had been saved

**How it showed.** Seed 8402661 of the simulation withheld steps that lacked nothing.

**Found by.** The outside review of 0.2.

**Cause.** The sample counted as missing for one and a half of its series' intervals, and that interval was a pause.

**Fix.** It is missing only until the next sample of its batch, or for the interval of the gap that it lies in.

**Test.** `TestASampleThatWasTooOldIsMissingOnlyUntilTheNext`, and the seed in `TestSeedsThatFoundBugs`.

**Cost.** It takes format 5.
