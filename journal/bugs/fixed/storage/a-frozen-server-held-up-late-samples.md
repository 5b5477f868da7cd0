# With one server frozen, late samples of many hosts were never acknowledged

**How it showed.** One server of three was stopped by a signal. A push of late samples then took 4 s for one host, and one for 200 hosts got a 503 after 20 s each time. A sender that keeps its order was stuck for as long as the server was away.

**Found by.** A tester of the core.

**Cause.** Before an old sample enters the log, the replicas are asked to read what it may repeat. That asked owners that were known to be silent too, and waited 4 s for each 16 batches.

**Fix.** Only replicas that have lately been heard are asked, and the 4 s are for the whole request.

**Test.** `TestAStuckReplicaDoesNotHoldUpLateSamplesOfManyProducers` in `internal/storage/store`.

**Cost.** If a request takes over 4 s to read for, on a cold disk, its other batches are looked up as they are applied, which holds up their shard. That was not measured.
