# A target that moved to a slower Prometheus was absent until that one's next scrape

**How it showed.** A collector let go of a target that a Prometheus with a much longer interval pushed too. The collector's stale markers were saved, and clean answers lacked the series until the next push. Of 40 targets that moved the other way, from a Prometheus at 10 s to a collector at 30 s, two had such a hole in one run. So had a move between collectors with `track_timestamps_staleness`.

**Found by.** A developer, while fixing [the move to a slower collector](a-move-outran-the-new-collector.md).

**Cause.** The shard knew who had sent each series' newest sample, and which producers had two scrapers, but not which series had.

**Fix.** Each series now remembers whether its pusher's last word was a value, and its collector's.

- A pusher's marker is dropped while a collector that is still there has the series, even if it comes after that one's next scrape.
- A collector's marker is saved, since a Prometheus that was stopped looks just like a slow one. But the series is named from that marker until its next value. That is taken back if the other sender's marker comes instead.
- A series with `track_timestamps_staleness` waits for a second collector in the same way.

Dropping the collector's marker too would have named for a day each pod that goes in the five minutes after a Prometheus is stopped.

**Test.** `TestATargetMovesToASlowerPrometheus`, `TestATargetThatMovesToOrFromAPrometheusIsNeverCleanAndAbsent` and `TestATargetWhoseTimestampsAreTrackedMovesToASlowerCollector`.

**Cost.** It is part of format 5, and takes three spare bits of each series, in memory and in a checkpoint. A target that goes in the five minutes after its other sender was stopped is named as a gap for the rest of those. One that both let go is named until the second's markers come.
A series that moves to a much slower Prometheus is more often named until that one's interval is believed, which takes up to ten of them.
