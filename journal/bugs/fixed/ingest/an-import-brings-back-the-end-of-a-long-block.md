# An import brought back samples that were deleted from the end of a long block

**How it showed.** A Prometheus ran with `--storage.tsdb.min-block-duration=3h`, a hidden flag. All series were deleted from the end of its last block, back past an even hour, and the tombstones were cleaned. It had 420 samples left, and an import of its data folder had those and the 180 deleted ones. With the default blocks the import was exact.

**Found by.** A tester of the fix for [an import that believed a block's times](import-believed-a-blocks-times.md), which caused it.

**Cause.** That fix took a `maxTime` beyond the first even hour after the block's last sample for damage, and read the head from that sample on. Here the `maxTime` is true, and the write-ahead log still has the deleted samples.

**Fix.** A block that Prometheus has rewritten lists its parent in `meta.json`, with that one's times. A `maxTime` that a parent has too is believed, since damage would hardly change both alike.

**Test.** `TestSamplesThatWereDeletedFromTheEndOfALongBlockStayOut` in `internal/cli/importer`.

**Cost.** None is known.
