# A cluster that has followed a wrong jump of its clocks stops once they are right (open)

**How it showed.** Most servers' clocks were an hour ahead for two minutes. The cluster followed them after one. When they were corrected, it refused queries and samples with 503 for the hour. Nothing was deleted, and senders kept their samples.

**Cause.** The cluster has certified answers, declared producers absent and decided rules' steps up to the time that it reached, and its logs' times never go back.

**Fix.** None, beyond [the longer wait](wrong-clock-deleted-samples.md). Never to follow would stop every cluster whose machines were paused together, or whose slow clocks were put right, since the servers cannot tell those from a wrong jump. To go back, every roster and the alerts' ledger would have to undo what they had decided; [clocks.md](../clocks.md) has that option.

**Test.** `TestAClusterThatHasFollowedAWrongJumpWorksOnceItsClocksAreRight` in `internal/clock`, which is expected to fail.
