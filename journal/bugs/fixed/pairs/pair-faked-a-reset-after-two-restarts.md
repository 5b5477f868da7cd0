# A pair faked a reset after two restarts

**How it showed.** An untyped counter was reset twice. A failover then gave a clean `increase` of 53,750 for 10,000.

**Found by.** An independent test of recorded histories.

**Cause.** Two falls made a series a gauge, at which any seam is allowed.

**Fix.** A series that rises over twice as often as it falls gets no falling seam, unless the new lane fell there itself. It is not held to equal falls in both lanes, which a gauge would not have. So one real reset can still show twice in it, if it is at the failover and the clocks differ.

**Test.** `TestAnUntypedCounterIsNoGaugeAfterSomeRestarts`.

**Cost.** An untyped gauge that mostly rises can have a short gap named at a failover.
