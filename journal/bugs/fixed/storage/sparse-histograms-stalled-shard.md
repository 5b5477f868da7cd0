# One push of histograms with no bucket in common stalled a shard

**How it showed.** A push of 2 MB, with 128 gauge histograms for each of four series, stopped all three replicas from applying the log for minutes.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus's appender pads every histogram of a chunk to the union of their buckets, and writes the chunk anew for each new layout. That work grew with the cube of the number of histograms.

**Fix.** A chunk ends once its padding and rewriting would pass eight times its histograms' own buckets, and a little for each.

**Test.** `TestHistogramsAreNotPaddedOutOfProportion` in `storage/rawstore/chunk`.

**Cost.** A series whose buckets change very often has shorter chunks, which take somewhat more disk. Their encoding is the same.
