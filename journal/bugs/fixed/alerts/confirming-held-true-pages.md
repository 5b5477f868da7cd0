# Confirming alerts held true pages back for 15 minutes

**How it showed.** One host of two died, and the other was overloaded. Rules on the mean load and on latency paged after 15 minutes, though with two of three dead they paged after one. A dead host's gauge that had just gone up kept a maximum firing, and a true drop from paging, for as long. A counter that had just been reset paged falsely. And in an incident, pages could queue without bound behind other rules' confirmations. All this came with [confirming](one-hosts-gap-sways-a-minimum.md), and was in no release.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The missing host was taken to carry on healthily, which dilutes any mean. Any series whose last five samples had not fallen was taken for a counter, and one with a reset among them for a gauge. The 10 s began only once a worker had taken the rule.

**Fix.** A result that the missing hosts could explain is weighed as in a withheld group, so an estimate from the others pages after 45 s. A series goes on rising only if the rule takes its rate, or it has risen four times in a row. A rule that has waited 30 s for a worker is not confirmed.

**Test.** `TestOneMissingHostHoldsBackNoEstimateForLong`, `TestOneHostsShortGapRaisesNoEstimate`, `TestAGaugeThatHadJustRisenIsNotTakenToGoOnRising`, `TestACounterThatHadJustBeenResetIsTakenToGoOn` and `TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow` in `internal/ruler`.

**Cost.** A rule that is not confirmed [can be swayed](alerts-that-cannot-be-confirmed.md).
