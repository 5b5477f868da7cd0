# Other teams' replicas lock a team out of series without `instance` (open)

**How it showed.** Ten teams each had a pair that sent a recorded total. The last three replicas got a 400 for every such sample, so the tenth team had none. They were named as `limited`.

**Found by.** An independent test of clients.

**Cause.** A producer may have 17 replicas, and all series without `instance` are one producer's, though these senders share no series.

**Fix.** None has been tried.

**Test.** `TestPairsThatShareNoSeriesLeaveEachOtherRoom` in `internal/roster` is expected to fail.
