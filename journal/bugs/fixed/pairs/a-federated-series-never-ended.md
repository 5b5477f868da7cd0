# A federated series never ended

**How it showed.** In three ways, none of which takes a fault. All came with the fixes of federation after 0.6, but the first showed before them too if `up` was not federated.
Two collectors that federated one server with `track_timestamps_staleness` gave a clean count of 103 for 0. A server that was federated and also pushed lost its stale markers, for a clean 6 for 0. And one collector of a pair left healthy hosts `absent` after some of their series had ended.

**Found by.** An independent test of those fixes, on real processes.

**Cause.** A series without turns ends once no lane has it, and a marker that came sooner was dropped, since the last lane's would follow.
But a lane does not note that a dated series' last sample is a marker. So if the later marker came first, the earlier one took it for a value, and both were dropped. And a collector ends a dated series with no marker at all, unless its job says otherwise.
In the collector, a target that lacked a series handed the lead to the other server's target, and forgot the series. If that one's next scrape lacked it too, it had never had it, and nobody ended it.

**Fix.** The shard reads whether the last sample of a lane that has ended a dated series is a marker. A marker waits for the next scrape of a collector that has nothing after it, for five minutes at most.
A collector that lacks the series too does not keep out the marker of the host's own failure, since none follows if the host is then removed.
In the collector, the target that last had a sample answers for the series' end until another has had one.

**Left as it is.** If two collectors both fail to reach the server, neither's marker is shown, and the time is named. One may yet bring a sample from before the other's marker, which that would hide.

**Cost.** A marker of a series that a collector federates too is decided again until that one's next scrape. 8 bytes for each federated series of a pair.

**Test.** `TestASeriesThatTwoCollectorsFederateEnds`, `TestAPushedMarkerEndsASeriesThatIsFederatedToo`, `TestAHostThatTwoCollectorsFederateEndsAfterItsFailure` and `TestASeriesOfAFederatedPairEnds` in `internal/collector/scraper`.
