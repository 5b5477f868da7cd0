# Signing off left no stale markers, so a clean sum counted hosts twice

**How it showed.** A collector of ten hosts was stopped with `--sign-off` and started with other `external_labels`, as its refusal of a reload advised. `sum(x)` was a clean 20 in place of 10: for 8 s with the same folder, and for the whole lookback with a new one.

**Found by.** A tester of the clients and connectors.

**Cause.** Signing off retired the series, so that nobody was named for them, but nothing hid their last values.

**Fix.** A collector that signs off first gives its targets' series the markers of a removed target, dated at that moment. The shard drops them if [another sender may have the target](../completeness/signing-off-hid-targets-that-had-moved.md).
The refusal now advises a plain restart with the same folder, which names the hosts until their old series have ended.

**Test.** `TestOnlySigningOffLeavesStaleMarkers` in `internal/collector`, and `TestSigningOffEndsATargetUnlessItHasMoved` in `internal/collector/scraper`.

**Cost.** If a collector signs off and its targets are scraped again after all, answers lack them until then, and are clean, as for a target that is removed and added again. Before, they had the last values. `--sign-off` is for a stop that is for good.
