# A push's second pass counted another replica's samples twice

**How it showed.** A push of remote write 2.0 had one host from both replicas of a pair, and the shard lacked one of their lists. The reply said that 18 of 17 samples were written. None was stored twice.

**Found by.** A developer, rereading [the offers of lists](../../../decisions/ingest/taking-over-senders.md), which make a second pass common.

**Cause.** The second pass sent all pieces of a producer again, also those that were saved.

**Fix.** It sends only the replica's. An OTLP export's resources of one producer still go together, and their reply has no such count.

**Cost.** None.

**Test.** `TestOnlyTheReplicaWhoseListIsLackedIsSentAgain` in `internal/collector/receive`.
