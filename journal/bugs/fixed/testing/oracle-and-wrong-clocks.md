# The simulation's oracle blamed two right answers on wrong clocks

**How it showed.** Seeds 8400686 and 8401574 failed.

**Found by.** The outside review of 0.2.

**Cause.** The oracle was wrong. It took a dead collector for punctual because its fast clock had sealed the future. And it allowed a gap after a late stale marker beneath a series' first sample only if the marker was the oldest sample of all.

**Fix.** A collector is punctual only if a seal of its own has arrived lately. The gap is allowed after any late marker that is older than the series' first arrivals, and after no other.

**Test.** Both seeds are in `TestSeedsThatFoundBugs`.
