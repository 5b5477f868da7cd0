# The pods of `TestAHealthyFleet` were not always healthy

**How it showed.** CI failed twice in `tools/absence`, on one machine. Pods that export by the OpenTelemetry SDK were named for a gap in their first 20 s, once in two clusters at the same moment. In one of those runs, a clean answer also lacked an export of a pod that was stopping.

**Found by.** The project's own tests or fault scenarios.

**Cause.** The SDK cancels an export that is under way when it shuts down, and its last export then [takes that turn](../../../limits/losses-that-look-healthy.md). It also skips a turn while it waits for an acknowledgement.
Stopping the cluster for 4.5 s gave the same names, and the oracle found every answer right: the pods had really skipped a turn. Stops of 1.5 to 3.3 s gave none. **What held the clusters up in those two runs was not found.** On another machine, a probe beside CI saw no stall of the disk or the processors.

**Fix.** A pod that stops lets its export finish. The test still fails if acknowledgements take two intervals, which a healthy cluster must not need.

**Test.** `TestAHealthyFleet` and `TestTheInterface` in `tools/absence`. No test shows the cancelled export by itself.
