# A reload, or a move to another collector, took healthy targets out of clean sums

**How it showed.** Adding one target to a job made the sum over the others dip to 0 for an interval. So did moving targets between collectors, with overlap.

**Found by.** The outside review of 0.2.

**Cause.** A scrape loop that is stopped marks its series stale two intervals later, and counts on storage to drop the markers as out of order. They came before the new loop's second scrape, or between another collector's samples.

**Fix.** A target that is still configured passes its series to its new loop, and gets no markers. Those of a removed target carry a note, and the shard drops them if another sender has a newer sample of the series.

**Test.** `TestASeriesThatGoesWhileItsLoopIsReplacedGetsAStaleMarker`, `TestATargetThatMovesToAnotherCollectorGetsNoStaleMarkersUntilItLeavesBoth`, `TestARemovedTargetEndsAndLeavesNoFile`.

**Cost.** The note needs format 5. Removing a target with an interval of 5 s or less holds the watermark for 6 s.
