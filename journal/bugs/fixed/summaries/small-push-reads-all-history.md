# A small push made every replica read whole histories into memory

**How it showed.** A server with `--memory 512MiB` took over 1.5 GiB for a retry that also had one sample of yesterday, and likewise for a push with one sample dated 1970.

**Found by.** The outside review of 0.2.

**Cause.** Both the look-up for replays and the prefetch before it read every series of the batch over the span of the whole batch.

**Fix.** They read 64 series at a time, and at most five minutes around the batch's own samples. The prefetch skips samples that are too old to be taken.

**Test.** `TestWhatABatchMakesAReplicaReadDoesNotGrowWithTheHistory` in `internal/storage/shard`.

**Cost.** A long backfill takes a read for each five minutes of it.
