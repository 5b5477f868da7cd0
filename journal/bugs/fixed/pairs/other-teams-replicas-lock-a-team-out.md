# Other teams' replicas locked a team out of series without `instance`

**How it showed.** Ten teams each had a pair that sent a recorded total. The last three replicas got a 400 for every such sample, so the tenth team had none. They were named as `limited`.

**Found by.** An independent test of clients.

**Cause.** A producer could have 17 replicas, and all series without `instance` are one producer's, though these senders share no series.

**Fix.** The 17 are now counted for each series, since only those are weighed against each other. A producer has room for 447 replicas beside its 64 other senders. Once it has 256 senders, a team that has 17 replicas there gets no more, so the rest is for the other teams. All is behind the gate `ReplicasBySeries`; see `roster/crowds.go`.

**Not chosen.** A producer for each team or pair would move stored series to other shards, and remote write does not say which labels are a sender's own.

**Cost.** A series of a pair takes 4 bytes more. Beyond 64 senders, each is charged 4 bytes for every series of its producer.
A push costs in proportion to all of its producer's results, as before, and there can now be more of them. With 20 results for each pair, `BenchmarkTotalsOfManyPairs` takes 0.5 ms a push at 8 pairs, 2.7 ms at 50 and 5.9 ms at 100. Settling only the targets of the lane that has news would end that, and was not tried.

**Test.** `TestPairsThatShareNoSeriesLeaveEachOtherRoom`, `TestASeriesHasRoomForSeventeenReplicas` and `TestOneTeamsReplicasLockNoOtherOut` in `internal/roster`.
