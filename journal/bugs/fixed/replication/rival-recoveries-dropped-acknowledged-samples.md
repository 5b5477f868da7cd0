# Of two sides that had each recovered, one was dropped with the samples that it had acknowledged

**How it showed.** Six servers were cut into three and three, and `vouch recover --yes --without` was run on each side. Both went on acknowledging samples. When the network healed, one side took the other's history within a second, and its samples were gone. Both should have refused until an operator chose.

**Found by.** A tester who checked every promise.

**Cause.** A member never leaves a history that has been used, but only a group that the recovery had begun anew could make it so. In a partition those groups have too few voters to take anything. The samples go to the groups whose majority the side has kept, and which the other side has forked.

**Fix.** A history is also used once one of its groups has entries past the point at which the rival forked that stream. That is read from the replicas' positions, so it outlasts a restart and needs no leader.

**Test.** `TestTwoRecoveriesThatEachKeptAStreamKnowOfEachOther` in `internal/log/consensus`.

**Cost.** Such sides now refuse queries and samples until an operator empties one, as [the guide](../../../../docs/recovering.md) says. Nothing that is stored or sent has changed.
