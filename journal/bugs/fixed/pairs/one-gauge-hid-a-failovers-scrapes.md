# One gauge that dipped hid whole scrapes at a failover

**How it showed.** The dying owner's last scrape caught a peak of a gauge that had only risen. Up to 12 whole scrapes of the survivor stayed hidden, and an export failed. A node exporter's memory gauges did that unprompted.

**Found by.** Independent tests of real pairs and of moving over.

**Cause.** Any untyped series that looked like a counter, and fell, could veto its scrape.

**Fix.** Where sure counters show the order, the scrape is shown, and only that fall is named. No sample is lacking there, so an export lists no gap. Where none does, only that metric is left out, with its histogram.
[Both remain limits](../../../limits/an-untyped-fall-between-two-senders.md). The cost is that an untyped counter can be seen to fall, though never in a clean answer.

**Tried.** Showing every untyped fall gave clean false resets in 19 of 100 pairs with wrong clocks.

**Test.** `TestPairsThatReadAMixedPage`, and the script `pairs/seams.txt`.
