# A target that a limit had refused was no longer named once it failed

**How it showed.** In untidy fleet 9500304 a new target was refused, `up` and all, and its next scrape failed. Answers were clean from then on.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A stale marker ends a refusal. That it was a failure's would have shown by the target's other series, but none was in the roster.

**Fix.** A marker ends no refusal if the collector, the batch or an earlier `up` tells of a failure at its time. If that `up` comes later, the series are missing for 5 more minutes.

**Test.** `TestWhatFollowsARefusedSeriesDecidesHowLongItIsMissing`.

**Cost.** It takes format 5.
