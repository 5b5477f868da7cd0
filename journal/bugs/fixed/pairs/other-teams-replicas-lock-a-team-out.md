# Other teams' replicas locked a team out of series without `instance`

**How it showed.** Ten teams each had a pair that sent a recorded total. The last three replicas got a 400 for every such sample, so the tenth team had none. They were named as `limited`.

**Found by.** An independent test of clients.

**Cause.** A producer could have 17 replicas, and all series without `instance` are one producer's, though these senders share no series.

**Fix.** The 17 are now counted for each series, since only those are weighed against each other. A producer has room for 48 replicas beside its 64 other senders, or fewer if it has many series. Once half of that room is taken, a team that has 17 replicas there gets no more, so the rest is for the other teams. All is behind the gate `ReplicasBySeries`; see `roster/crowds.go`.

**Not chosen.** A producer for each team or pair would move stored series to other shards, and remote write does not say which labels are a sender's own.

**Cost.** A series of a pair takes 4 bytes more. Beyond 64 senders, each is charged 4 bytes for every series of its producer.
A push costs in proportion to all of its producer's results, as before, and there can now be more of them. Settling only the targets of the lane that has news would end that, and was not tried.

**A bug of the fix.** The room was 447 at first. An independent test of imports had 100 pairs push 200 totals each every 15 s, and the shard acknowledged nothing for over 200 s, not even for its other hosts.
Each overdue hold had all series of all lanes gone through, and that is now done once for a round of decisions. That alone still left a wait of 34 s, since a verdict asked for each result which lanes were rivals, which is now asked once for each lane. What remains grows with replicas times series. So a replica beyond the 17th joins only while that product stays within 160,000.

| pairs | totals of each | replicas taken | the other hosts' longest wait for an ack, with a 45 s outage of the pairs |
| --- | --- | --- | --- |
| 24 | 135 | all 48 | 1.3 s |
| 100 | 200 | about 29 | 1.1 s |
| 24 | 2,500 | 17 | 6.6 s, and 5.1 s before the fix |

Each is one run of one server on shared cores. Series that come after the replicas have joined are not bounded so. And beside about 9,000 series without `instance`, whoever's they are, the 18th replica is still refused.

**Test.** `TestMoreSeriesLeaveRoomForFewerReplicas`, `TestPairsThatShareNoSeriesLeaveEachOtherRoom`, `TestASeriesHasRoomForSeventeenReplicas` and `TestOneTeamsReplicasLockNoOtherOut` in `internal/roster`.
