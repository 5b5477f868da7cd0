# A series that only a collector's delayed request has is named for five minutes (open)

**How it showed.** A collector's request was held up in the network, and the collector came back with an empty folder. The old request landed after the new run's batches, with a series that no server had seen and that had gone since.
The healthy host was named as absent, and its groups were withheld. Answers that were given had the series' last value, and named the host.

**Cause.** [The shard marks a series](the-shard-marked-a-series-that-was-alive.md) when a collector resumes with a scrape that lacks it. The series was unknown then, and no later batch resumes. So it ends only when it is given up.

**Fix.** None yet, and none was tried. The shard would have to look for the next scrape among saved samples, and not only in the batch. A marker that is wrong there gives a clean answer that is short, while this only names too much.

**Test.** `TestASeriesThatOnlyADelayedRequestHasIsEnded` in `internal/query`, which is expected to fail.
