# A failed scrape of a Pushgateway was clean

**How it showed.** The sum was a clean 50 in place of 100, and the producer was retired.

**Found by.** The outside review of 0.2.

**Cause.** The series have instances of their own, so their shard saw only stale markers. The `up` went to another producer.

**Fix.** The gateway remembers for 5 minutes when an `up` turned to 0, and who had stale markers when. Where the times are equal, in either order, it tells that producer's shard in `Batch.Failing`. If the two pass through different gateways, [the servers do](pushgateway-failure-through-two-gateways.md).

**Test.** `TestAFailureIsToldThoughItsUpGoesThroughAnotherGateway` and `TestAGatewaysWordTurnsMarkersIntoAFailure`.

**Cost.** Gateways no longer do this, since [servers relay the scrapes](../../../decisions/completeness/ending-on-proof.md#targets-whose-series-are-elsewhere). A series with no `up` of its own that ends in the very millisecond in which another target begins to fail is named as failing.
