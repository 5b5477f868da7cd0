# One batch with a million lost spans stopped a shard for good

**How it showed.** A host with 100,000 series sent a batch of 2 MB. Its shard took no push, and no query was answered, also after a restart.

**Found by.** The outside review of 0.2.

**Cause.** Each span that a collector says it has lost cost a pass over all of the producer's series, while the log was being applied.

**Fix.** More than eight spans are joined into one, which names more and never less. A collector sends one. In a log of format 4 this is done only where the work would not have ended, so such a log replays.

**Test.** `TestManyLostSpansAreJoined` in `internal/query`.
