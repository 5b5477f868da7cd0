# Changes of rules and queries that a rollback has lost are only logged (open)

**How it showed.** In a review. A and B acknowledge an edit while C is down. A's volume is rolled back, and B's is emptied. The cluster goes on without the edit, and only the servers' logs say that it may have lost one.

**Cause.** The log [marks the place](rolled-back-volume-and-emptied-witness.md) with an empty entry. A shard makes a span of time of that, which answers warn of. The plan and the rules have no such span, and pass over the entry.

**Fix.** None. The edit is on no disk, and the same mark follows a harmless power cut beside one bad disk, so to stop deciding rules would silence a healthy cluster. `vouch status` could show the mark until the next edit. That takes a new field in the snapshots of both logs, and was not built.

**Test.** `TestAClientCanTellThatAnEditMayHaveBeenLost` in `query/control`, which is expected to fail.
