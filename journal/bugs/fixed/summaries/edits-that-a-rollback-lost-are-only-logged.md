# Changes of rules and queries that a rollback had lost were only logged

**How it showed.** In a review. A and B acknowledge an edit while C is down. A's volume is rolled back, and B's is emptied. The cluster goes on without the edit, and only the servers' logs said that it may have lost one.

**Found by.** A reviewer of an earlier fix.

**Cause.** The log [marks the place](../replication/rolled-back-volume-and-emptied-witness.md) with an empty entry. A shard makes a span of time of that, which answers warn of. The plan and the rules passed over the entry.

**Fix.** Both keep the time of the mark in their state, and `vouch status` on any server warns of it for a week. A later edit does not end that, since it need not be the one that was lost. When [a collector shows a loss](../storage/disks-that-fail-together-said-nothing.md), both logs now get such a mark too.
The edit itself cannot be brought back: the three disks are exactly those of a run in which A lost power and no edit was made. To stop deciding rules in both runs would let a power cut beside one bad disk silence every page. If [nobody remembers the rollback](../../../limits/a-rollback-that-nobody-remembers.md), there is no mark.

**Test.** `TestAClientCanTellThatAnEditMayHaveBeenLost` in `query/control`, `TestTheLedgerKeepsTheTimeOfAnEmptyEntry` in `ruler`, `TestEditsThatMayBeLostAreShownForAWeek` in `server/api`, `TestAGatewayTellsEmptiedFoundersWhatTheyHaveLost` in `tools/e2e`, and `TestAReceiptShowsThatAllFoundersHaveLostTheirDisks` in `storage/store`.

**Cost.** The warning also follows the harmless run. The snapshots of both logs have one more field, which an older version ignores.
