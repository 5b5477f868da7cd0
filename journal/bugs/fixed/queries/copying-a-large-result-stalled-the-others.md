# Copying a large result stalled every other query

**How it showed.** `alerts-flood` and `query-flood` missed their limit of 100 ms in some runs. In one that had 289 ms, nearly all slow answers came just after a query over every series had reached their server.

**Found by.** The outside review of 0.2.

**Cause.** A trace showed that query copying 90 MB of points for 163 ms without a break, into one new slice. The runtime cannot interrupt a copy, and a collection spun on the other core until it could. The scan before it and the reply after it had been mended in the same way earlier.

**Fix.** The points are copied a slab at a time. The reply to an instant query now grows in pieces too, as that to a range query did.

**Test.** `TestALargeResultIsCopiedInPieces` in `internal/promql/engine`, and `TestALargeVectorLeavesNoGrowingToAppend` in `internal/wire/promjson`.
