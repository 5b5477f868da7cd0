# A pair's dropped series left a gap

**How it showed.** After `vouch drop` of a metric that both replicas of a pair send, every graph over the moment of the drop named all its hosts as `gap`. The values were right, later instants were clean, and nothing paged.

**Found by.** [An independent check](../../../checks/promise-check-11.md), on a running cluster.

**Cause.** A drop publishes a stale marker at once, but each lane's life of the series still lasts until its next turn. The comparison of the two senders' views finds that time unshown.

**Fix.** The splice already keeps the time at which each lane ended a series, also across a checkpoint. The verdict now ends the lane's life of the series there.

**Test.** `TestAPairsDroppedSeriesNamesNobody` in `internal/query`.
