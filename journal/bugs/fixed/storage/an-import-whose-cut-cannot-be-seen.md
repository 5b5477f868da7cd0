# History that an import left out for the retention is clean, if no sample marks the cut

**How it showed.** An import is cut short by the retention, and its Prometheus has no sample in the first hour that is taken. Answers about the time before then have no warning until the cluster first drops samples.

**Found by.** A developer.

**Cause.** The importer does not tell the cluster what it leaves out. [The warning](an-import-cut-by-the-retention-was-clean.md) is inferred from where the samples begin, and here they look like those of a younger Prometheus. By the same reasoning there is none if the retention is then raised and the import is not repeated, and a cluster that has already dropped samples warns only up to its horizon.

**Fix.** Each imported batch now says where its import begins, and whether that is a cut. Each producer keeps the word of the import that reaches furthest back, so a second import takes the cut back, but only for the producers that it brings. One value for the shard would have let one Prometheus take back another's. Answers warn before the latest cut. The inference stays for older importers.

**Test.** `TestHistoryThatAnImportLeftOutForTheRetentionIsNotACleanZero` in `internal/query`.
