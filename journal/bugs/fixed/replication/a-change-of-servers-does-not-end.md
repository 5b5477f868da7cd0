# A replacement or a drain could stall, or fill a server

**Found by.** Independent tests on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After `vouch recover --without a1,b1`, both were given up, but no move began. Nothing was acknowledged. | Each waited for the other, since `isLost` knew only servers that had been removed. | It knows the dead too. | `TestTwoOwnersThatAreGivenUpAreReplacedAfterARecovery` |
| A newcomer's disk was too small. Draining it never ended. | Its three moves were all that may run at once, and turning one back counted as a fourth. | A move under way can always be turned elsewhere. | `TestMovesThatCannotEndHoldUpNoDrainAndNoReplacement` |
| After a death, a server with 3 MB free was given a shard of 6 MB. | The replacement asked for room, but the evening out that followed did not. | Every move asks, but a drain's. Shares that are uneven for lack of room count as settled. | `TestEvenSharesWaitForRoom` |
| With 150 archived rules, a dead machine's successor was not ready in two minutes. | Each file was asked of the peers in a new random order, and the dead one took 5 s. | A peer that gave no reply is asked last, also when a file is written. | `TestAServerThatGivesNoReplyIsAskedLast` |

**What it cost.** A newcomer gets its first shard alone, since that shows how large they are. So one that is stuck leaves two moves to the others.

**What failed.** A bound of their own for the moves that replace a dead server. That made six at once, which `FuzzMovesAreSafeAndEndInBalance` forbids.
