# After a restore, a target that was removed since the backup pages as a dead host

**How it showed.** Two of a collector's four targets were removed after a backup. A minute after that was restored, `up == 0` paged for both, and a sum was refused as incomplete.

**Found by.** A tester of the operator's tools.

**Cause.** Their stale markers and sign-offs had been acknowledged, and were lost. The restored shard knows them as live producers that have fallen silent, just like hosts that have died.

**At first.** One was built, and undone. A collector remembered its sign-offs and repeated them after a restore, and nobody was paged. But a tester found that it also ended targets that had only moved. If those were failing, or their new collector had died, they were clean zeros and paged nobody, which is worse.
A collector would have to know whether a target had a successor, which no verdict tells it. Where the sender is gone or is a Prometheus, no fix is possible: excusing all that have not been heard since the restore would excuse the hosts that died in the same disaster.

**Fix.** The verdict on a sign-off now says whether another sender has the producer. A collector remembers the last 2,048 that had none, and signs them off again after a restore, which ends only its own lane. For a Prometheus this stays [a limit](../completeness/a-restore-loses-a-pushed-marker.md).

**Test.** `TestATargetWhoseRemovalARestoreHasLostPagesNobody` and `TestAHostThatMovedAndDiedInTheTimeThatARestoreHasLostPages`.
