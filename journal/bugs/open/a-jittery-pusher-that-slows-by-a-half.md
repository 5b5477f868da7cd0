# A pusher that jitters and makes its interval longer by just a half keeps a gap there (open)

**How it showed.** A sender that jitters by an eighth of its interval went from 5 s to 7.5 s, and kept a `gap` of about 10 s in 63 of 100 runs. From 15 s to 22.5 s it did in 78. From 15 s to 20 s it did in 1, and to 30 s or 60 s in none. Nor did one that jitters by 3%.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** Two of its new gaps span three turns of the schedule that it [is held to](../fixed/completeness/a-rhythm-left-a-late-sample-without-an-interval.md), which is just what [a loss beside a late sample](../fixed/completeness/a-loss-beside-a-late-sample-was-clean.md) looks like.
Once the new interval is proven, only gaps of about its length are taken back, and this one is twice as long.

**Fix.** One was tried, and left out. Taking back every gap that began after the new interval did left 9 runs of 100. But that time is only estimated from the latest gap, and of 8,000 samples that were lost around a change of interval, 16 more were clean.
A safe fix would have to remember when the run of gaps alike began, for which a series has no room.

**Test.** `TestAPusherThatJittersAndSlowsDownByAHalfIsNeverNamedForGood`, which is expected to fail.
