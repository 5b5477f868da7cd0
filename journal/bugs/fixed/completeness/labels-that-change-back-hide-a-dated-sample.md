# A dated series is clean and absent if its labels change and change back before its timestamp moves

**How it showed.** In simulated time, a target's labels changed and changed back while a sample of it kept one timestamp. The series was then absent, and nobody was named. It is back with its next timestamp.

**Found by.** A developer.

**Cause.** It came with [the fix for a dated target whose labels change](a-relabelled-dated-target-was-counted-twice.md). The first change gives the series a stale marker just after that timestamp, and the same sample then comes again, behind the marker.

**At first.** None yet. That fix is kept, because without it every such change, back or not, doubled a clean sum for the length of the lookback. To name the target instead, the collector would have to remember each marker for that long, also over a restart. That was not built.

**Fix.** The shard remembers the marker, so the collector need not. A series that a scrape still has, and whose newest sample is a marker, is failing until its next timestamp.

**Test.** `TestADatedSeriesIsThereOnceItsLabelsHaveChangedBack`.
