# Remote read had the cluster's own series a minute into the future

**How it showed.** A read of `vouch_producer_up` that ended in the future had 1 for the next minute. The host died, and the same cut then gave 0 there. No release had this.

**Found by.** An independent test of [the fix that added those series](federation-lacks-own-series.md).

**Cause.** They are made up to a minute past the present. A query ends at its watermark, but a selection had no end for them.

**Fix.** `Selection.upToCut` ends them at the time of the cut. It costs nothing.

**Test.** `TestARemoteReadHasNoOwnSeriesAfterItsCut` in `internal/server/api/promapi`.
