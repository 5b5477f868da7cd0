# An import can bring back samples that were deleted from the end of a long block (open)

**How it showed.** A Prometheus ran with `--storage.tsdb.min-block-duration=3h`, a hidden flag. All series were deleted from the end of its last block, back past an even hour, and the tombstones were cleaned. It had 420 samples left, and an import of its data folder had those and the 180 deleted ones. With the default blocks the import was exact.

**Found by.** A tester of the fix for [an import that believed a block's times](import-believed-a-blocks-times.md), which caused it.

**Cause.** That fix takes a `maxTime` beyond the first even hour after the block's last sample for damage, and reads the head from that sample on. Here the `maxTime` is true, and the write-ahead log still has the deleted samples.

**Fix.** None yet. Import a snapshot, which has no write-ahead log. The earlier fix stays, since the bug that it mended lost samples in silence.

**Test.** `TestSamplesThatWereDeletedFromTheEndOfALongBlockStayOut` in `internal/cli/importer`, which is expected to fail.

**Cost.** Such samples must be deleted again in Vouch.
