# A pair's dropped series leaves a gap (open)

**How it showed.** After `vouch drop` of a metric that both replicas of a pair send, every graph over the moment of the drop named all its hosts as `gap`. The values were right, later instants were clean, and nothing paged.

**Found by.** [An independent check](../promise-check-11.md), on a running cluster.

**Cause.** A drop publishes a stale marker at once, but each lane's life of the series still lasts until its next turn. The comparison of the two senders' views finds that time unshown.

**Fix.** None yet. A lane would have to remember that a dismissed series ended at its marker, also across a checkpoint.

**Test.** `TestAPairsDroppedSeriesNamesNobody` in `internal/query`.
