# A clean answer can lack a series of a pushed target that is removed and returns (open)

**How it showed.** In the world `pusher:rrf,uplag=4 wide=2 count=1 via=1`, a clean answer lacks a series that its sender has. So it does with `rro,uplag=-4`. A third world names a target that a pair has removed.
The simulation's seeds 7700000, 7700070, 7700129, 7700376, 7700410 and 7700427 fail too, perhaps for other reasons. Of the last two, one ends a series without cause, and one changes an earlier answer.

**Found by.** A developer, with new worlds and seeds.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `TestWorldsInWhichARemovedTargetsSeriesAreElsewhere` and `TestSeedsWhoseFailuresAreNotTraced` are expected to fail. The second has the last two seeds.
