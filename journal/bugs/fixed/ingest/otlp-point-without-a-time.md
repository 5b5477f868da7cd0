# An OTLP point without a time cost half a second, and the whole push

**How it showed.** A push of 784 bytes got a 413 for being too large, and another service lost its samples. Sixteen such requests at a time kept every other sender out of the gateway.

**Found by.** The outside review of 0.2.

**Cause.** The translator makes a `target_info` for every 2.5 minutes from a resource's first point to its last, here since 1970. And the smallest push was always decoded first.

**Fix.** Where that would make far more samples than there are points, `target_info` has samples only at the points. The shard then refuses the one bad point by name. A push that waits gains on those that come later, by 1 MiB a second.

**Test.** `TestAnOTLPPointFarFromTheOthersCostsOnlyItself` and `TestAPushThatWaitsGoesBeforeSmallerOnesThatComeLater` in `internal/collector/receive`.
