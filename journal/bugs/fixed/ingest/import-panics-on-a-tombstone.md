# An import panicked on a block from which a range had been deleted

**How it showed.** `vouch import` died with "index out of range" at the same place in every run.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus's library panics when it trims both ends of a chunk that has a later tombstone, and the import reads in slices that are shorter than a chunk.

**Fix.** The import asks for no trimming. It already cut each series by time itself.

**Test.** `TestDeletedSamplesStayOutAndTheRestIsRead` in `internal/cli/importer`.
