# History that an import left out for the retention is clean, if no sample marks the cut (open)

**How it showed.** An import is cut short by the retention, and its Prometheus has no sample in the first hour that is taken. Answers about the time before then have no warning until the cluster first drops samples.

**Found by.** A developer.

**Cause.** The importer does not tell the cluster what it leaves out. [The warning](an-import-cut-by-the-retention-was-clean.md) is inferred from where the samples begin, and here they look like those of a younger Prometheus. By the same reasoning there is none if the retention is then raised and the import is not repeated, and a cluster that has already dropped samples warns only up to its horizon.

**Fix.** None yet. The import would have to state its cut in the shards' logs, in a form that a later import can take back, which is a change of format.

**Test.** `TestHistoryThatAnImportLeftOutForTheRetentionIsNotACleanZero` in `internal/query`, of which the part about a Prometheus that was down is expected to fail.
