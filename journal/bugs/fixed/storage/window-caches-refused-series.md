# Planned queries with long windows made a small server refuse new series

**How it showed.** With 80 such queries over 10,000 series, a server with `--memory 512MiB` kept 499 MiB, and refused every new series.

**Found by.** The outside review of 0.2.

**Cause.** The window caches could take 128 MiB in each shard whatever `--memory` was, and were counted as series.

**Fix.** They have a tenth of the memory between them, are measured as they grow, and count among the caches.

**Test.** `TestWindowCachesKeepWithinTheirShare` in `storage/rawstore`.

**Cost.** On a small server, more long windows are computed afresh at each step.
