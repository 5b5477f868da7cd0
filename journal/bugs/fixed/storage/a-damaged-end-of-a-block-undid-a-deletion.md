# An import brought back deleted samples if the last block's `maxTime` was damaged

**How it showed.** A Prometheus had 130 samples left after two deletions from its last block. With too early a `maxTime` in that block's `meta.json`, an import of its data folder read up to 190. A tester saw the same after the tombstones had been cleaned.

**Found by.** A tester of the fix for [an import that believed a block's times](../ingest/import-believed-a-blocks-times.md).

**Cause.** The head is read from where the last block ends, and its log still has what was deleted from that block. Too early an end was believed. Too late a one was replaced by the time of the block's last sample, which is too early if the last samples have been cleaned away.

**Fix.** An end before the block's last sample is not believed. A block that has been cleaned or compacted has its end from a parent. If the last block's differs from all its parents', one of them is damaged, and the import fails and names the block.

**Test.** `TestADamagedEndOfABlockBringsBackNoDeletedSample` in `internal/cli/importer`.

**Cost.** Such a folder must be copied again or corrected, even if nothing was deleted from it. A snapshot has no head, and is read as before.
