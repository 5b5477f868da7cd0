# `changes` of a gauge histogram rose after a checkpoint

**How it showed.** With a bucket that was sometimes empty, `changes` over 12 hours was 40 before a checkpoint, which was right, and 46 after it.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus's appender pads the histogram that it is given with empty buckets. The aggregate of a long series compared the padded one with the next block's first, and stored a change.

**Fix.** The appender gets a copy. Files that are already written may have the wrong count, so `changes` and `resets` of gauge histograms read the samples.

**Test.** `TestAnEmptyBucketIsNoChangeOfAGaugeHistogram` in `storage/rawstore`.

**Cost.** Those two functions are slower over long windows of gauge histograms.
