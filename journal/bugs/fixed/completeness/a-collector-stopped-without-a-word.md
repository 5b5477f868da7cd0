# A collector that died looked like one that was stopped

**How it showed.** A host that died just after another was added [paged nobody](../../../limits/a-newcomer-hides-a-death.md). And once one of two collectors ended a series, a clean answer [lacked the samples of the other](../../../limits/a-late-sender-of-an-ended-series.md), which was cut off.

**Found by.** A second reading of the limits. Their twins sent the same bytes only because a collector stopped in silence.

**Cause.** Both rules took every silent collector for one that had been stopped on purpose.

**Fix.** Each batch now says that its collector goes on, but the last before an orderly stop. That is no sign-off: the host is still named, and pages if it has no successor.
From format 9, rules take no machine for replaced whose collector fell silent without that last batch. A series that another sender ends should be named while such a collector may have it, but [that part is open](../../open/a-cut-off-collector-is-not-waited-for.md).
The word is a flag that earlier servers pass over. Earlier collectors never set it, and are judged as before.

**Cost.** A rollout that cuts a machine's power, or its network before its collector has stopped, pages for it until it is retired. Pods are exempt, and queries still count such a machine as replaced. After a kill of one of two collectors, series that end can be named for up to five minutes.

**Test.** `TestAHostWhoseCollectorSaidNoGoodbyePagesBesideANewcomer` in `internal/ruler`, `TestASeriesThatOneCollectorEndsIsNamedUnlessTheOtherStoppedInOrder` in `internal/query`, and `TestOnlyTheLastBatchSaysThatItsCollectorStops` in `internal/collector/stream`.

**A bug of the fix.** An independent test stopped a replaced machine's collector in order while the servers were down for 8 s, and it paged: its last batch is tried for only 3 s.
A collector whose silence began in one of the shard's outages now owes no goodbye. So a host that dies just then, beside a newcomer, pages nobody, as before the fix. The ruler's test has both cases.
