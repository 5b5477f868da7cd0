# When one of a pair let go of a target, it was a clean zero for good until the other's next scrape

**How it showed.** The followed replica lost its targets, and sent stale markers. The other went on. For up to an interval `count(x) or vector(0)` was a clean 0, however much later it was asked.

**Found by.** A tester of the clients and connectors.

**Cause.** The marker hid the series' last value and was read as an ending. The other's scrape from just before it had been dropped as the same scrape, and nothing remembered that.

**Fix.** A series remembers whether the last that its standby sent was a value. If so, and the standby carries it on after a marker, the time between is a gap, [also if it is behind](one-of-a-pair-was-behind-the-others-ending.md). That holds too if one replica has only dropped a metric. [Until then it is still clean](one-of-a-pair-ends-a-series.md).

**Test.** `TestASeriesThatOneOfAPairEndsIsNoCleanZero`.

**Cost.** It takes format 5, and a byte in a checkpoint for each series of a pair. The hole is named and not filled. A series that comes and goes so quickly that only one replica sees it gone is named for that time.
