# The documented recovery from two dead machines never ended

**How it showed.** After `vouch recover --without`, new servers joined and the dead ones were removed, but no shard moved and nothing was answered. It was the same if all three owners were gone.

**Found by.** The outside review of 0.2.

**Cause.** A group with one voter takes no appends, so the survivor's store never showed that it was current, and a move waits for that. With all three gone, the only replica was on a member that was no owner, which did not count.

**Fix.** The voter of such a group counts as whole by its log alone, and a replica on any member can be the source of a move off dead owners.

**Test.** `TestTwoDeadMachinesAreReplacedAfterARecovery` in `tools/e2e`, and `TestAStreamMovesOffThreeDeadOwners` in `internal/log/consensus`.
