# Two imports counted a target twice, and one faked a reset

**How it showed.** A clean answer had 80 samples for 40, after two Prometheus servers with one target in common were imported, or both of a pair at once. An import for a hole made `increase` 5,019,248 for 4,800, on a moved day or beside a sender without `up`.

**Found by.** Independent tests of imports and of the bucket.

**Cause.** All imports are one sender, and only the command looked for overlaps: at 128 series, before it sent anything. The guard against resets read only the disk, and heeded only scrapers.

**Fix.** The shard refuses a sample that lies between two of another import's, or that would fake a reset beside them. It does so for every series, in the order of the log. [The comparison that shows an import](an-import-stayed-hidden.md) also hides and names a value that would fake a reset beside any sender's. Both are behind the gate `ImportedHistory`.

**What failed.** To refuse every sample within half an interval of an earlier one would fail an import that only fills a hole, or whose series is irregular. So those go only where the batch overlaps too, and two imports may meet with one short step.

**Cost.** One read for each series of a batch that does not simply carry its import on.

**Test.** `TestWhateverAnImportHasAcknowledgedIsShownOnce` in `internal/cli/importer`.
