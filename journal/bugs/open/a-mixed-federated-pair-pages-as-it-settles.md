# A federated pair of Prometheus 2 and 3 can page as its spelling settles (open)

**How it showed.** A collector began to federate a healthy pair, and read the Prometheus 3 first. A 90th percentile of 0.93 was a clean 2.2 for one window, and paged for 15 of 20 hosts. Each new host should be open to the same.

**Found by.** An independent test of pairs, on real processes. [The fix of double buckets](../fixed/pairs/a-federated-pair-of-2-and-3-counted-buckets-twice.md) brought it.

**Cause.** A series that the Prometheus 3 gives first is saved as `le="1.0"`, and respelt once the other server has given it. Whole bounds then lack their first sample, and the others do not.

**Fix.** None has been built. The tester proposed to hold a series' first sample until both servers have been read.
The collector does not know which targets are a pair, or whether a second will answer. A held sample would also have to hold the seal, and outlast a restart.
[A window that spans both spellings](respelt-bounds-make-quantiles-spike.md) would mend this too.

**Test.** `TestABucketThatThePrometheus3GivesFirstIsNotRespelt` in `internal/collector/scraper` is expected to fail.
