# Gone producers keep memory (open)

**How it showed.** Each producer that has gone takes about 6 KB on each replica for the retention. That counts against `--memory`, so enough churn has new series refused.

**Found by.** The project's own measurements.

**Cause.** Ended series move to disk, but their producer and its absences never do.

**Fix.** None has been built. Certificates for the past would have to read producers from disk, as they do from a bucket; see `internal/roster/moving.go`.
Making them smaller instead was looked into. A heap profile of the test, which counts 6,067 bytes for each, has no large part:

| part | bytes |
| --- | --- |
| `Producer` | 1,536 |
| its empty lane and sender | 1,420 |
| its catalog, absentee and row in the view | 810 |
| its absence, with the labels of the forgotten series | 590 |
| its filter in the view's index | 513 |
| the raw store's catalog, and the feeds | 570 |

Dropping the empty lane, as a pair's is dropped, would save a quarter. But a lone lane's name is all that tells `__sender__` whose the stored samples are, and a collector's has its epoch. So that needs new state in checkpoints, and would leave 4.6 KB.

**Test.** `TestGoneProducersLeaveMemory` in `internal/query`, which is expected to fail.
