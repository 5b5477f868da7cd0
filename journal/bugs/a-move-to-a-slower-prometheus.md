# A target that moves to a slower Prometheus is absent until that one's next scrape (open)

**How it showed.** A collector let go of a target that a Prometheus with a much longer interval pushed too. The collector's stale markers were saved, and clean answers lacked the series until the next push. Of 40 targets that moved the other way, from a Prometheus at 10 s to a collector at 30 s, two still had such a hole in one run and none in another, and the cause of those is not known. By the code, so it is if that collector has other series of the producer, and for a move between collectors with `track_timestamps_staleness`.

**Found by.** A developer, while fixing [the move to a slower collector](a-move-outran-the-new-collector.md).

**Cause.** The shard knows who sent each series' newest sample, and which producers have two scrapers, but not which series have.

**Fix.** None for those. Dropping the markers whenever a pusher shares the producer was considered. A Prometheus's own markers are dropped while a collector has the series, so every pod that goes while both scrape would be left with none, and be named for five minutes.

**Test.** `TestATargetMovesToASlowerPrometheus`, which is expected to fail.
