# An import straight after a deletion invents archived points (open)

**How it showed.** It is what [an earlier fix](an-import-after-a-deletion-invented-archived-points.md) left. The archive of `sum by (depot) (parcels) or on () vector(100)` summed to 105, where it had been 5.
By reading, a `topk` can also gain an imported series that a deleted one had outranked, however late the import comes.
Several deletions within those five seconds also count as one, so a later import is left out of the steps between them. It is also left out of other groups' points at those steps, and for a lookback after, since a block cannot tell which points rest on the deleted samples.

**Found by.** The author of that fix. [A second reading](../changed-checks-11.md) reproduced it.

**Cause.** A block looks for what a deletion has changed up to five seconds after it. If samples have come by then, it cannot tell their effect from the deletion's, and takes every new point.

**Fix.** None yet. The log has the order of the two, so what is left to try is to look at the samples as they were between them.

**Test.** `TestAnImportStraightAfterADeletionInventsNoArchivedPoint` in `internal/ruler` is expected to fail. So are two cases of `TestAnImportAfterADeletionChangesOnlyThePointsThatTheSamplesStillGive`. Nothing tests the `topk`.
