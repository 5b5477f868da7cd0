# A gauge that falls between an import and a new sender loses its first live samples (open)

**How it showed.** A Prometheus was stopped and imported, and another sender began 45 s after its last scrape. A gauge that rises and is collected had fallen in between. Its first two live samples stayed hidden.

**Found by.** An independent test of imports.

**Cause.** A series of no declared type that has lately only risen passes for a counter, and the fall for a reading that is dated too late.

**Fix.** None yet. [The imported samples before such a fall](../fixed/pairs/an-import-was-its-own-rival.md) are now shown.

**Test.** `TestAGaugeThatFellBetweenAnImportAndANewSenderLosesNothing` in `internal/cli/importer`, which is expected to fail.
