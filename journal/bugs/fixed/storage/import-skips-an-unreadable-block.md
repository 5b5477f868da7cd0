# An import passed over a damaged block in silence

**How it showed.** With one `meta.json` cut short, the import took 240 of 360 samples and succeeded.

**Found by.** The outside review of 0.2.

**Cause.** The library only logs a block whose `meta.json` it cannot read.

**Fix.** The import fails, and names the block, if the folder has one that was not opened and that no other block has replaced.

**Test.** `TestABlockThatCannotBeReadFailsTheImport` in `internal/cli/importer`.
