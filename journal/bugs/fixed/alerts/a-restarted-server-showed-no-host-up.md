# A restarted server said that no host had been up

**How it showed.** At one cut, `sum(vouch_producer_up)` for a time before the restart was 3 on one server, and a clean 0 on the restarted one.

**Found by.** Independent testers, on real processes.

**Cause.** A live host's history began with the replica's first publication, but an absence that went on reached further back. A union of stores also dropped their warnings.

**Fix.** The series begins for all hosts when every shard's history does. A query for a time that the server lacks warns, for `vouch_producer_absent` too. [A later fix](../completeness/a-restart-changed-who-had-been-up.md) saves the history.

**Test.** `TestARestartedServerSaysFromWhenItKnowsWhoWasUp` in `internal/ruler`, and `TestAViewThatLacksItsPastPassesThatOn`.
