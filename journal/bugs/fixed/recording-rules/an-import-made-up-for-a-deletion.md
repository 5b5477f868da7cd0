# An import erased archived steps whose samples had been deleted

**How it showed.** One depot's samples were deleted, and the import of another took its archived points away. An archived sum of 2,002 became 5.

**Found by.** An independent test of backups and upgrades.

**Cause.** A block was replaced if the new one was made of as many samples.

**Fix.** Servers note deletions in the ledger, as they do imports. A block whose counts have changed by one gives up its origin, and from then on only gains points. So does one that an import changes before it has been counted.

The first fix asked only that the new block have every point of the old. That missed sums, and [broke rules with filters](an-import-left-a-filtering-archive-wrong.md). Counts for each series would be exact, but larger than the archive.

**Test.** `TestALargeImportDoesNotMakeUpForADeletion` and `TestAnImportDoesNotRewriteASumOfDeletedSamples` in `ruler`.

**Cost.** A deletion has the samples counted again behind the blocks that it may touch. It changes how the alerts' log is applied. Where rules have archives, a deletion is acknowledged only once that log has it too.
