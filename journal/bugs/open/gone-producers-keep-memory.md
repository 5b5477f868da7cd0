# Gone producers keep memory (open)

**How it showed.** Each producer that has gone takes about 4 KB on each replica for the retention. That counts against `--memory`, so enough churn has new series refused.

**Found by.** The project's own measurements.

**Cause.** Ended series move to disk, but their producer and its absences never do.

**Fix.** None has been tried. Certificates for the past would have to read producers from disk.

**Test.** `TestGoneProducersLeaveMemory` in `internal/query`, which is expected to fail.
