# Servers could contradict each other about a recovery for two hours

**How it showed.** Each server tells a marker's shard when [another producer's failure](an-ending-in-the-millisecond-of-a-failure.md) is over, and when it is not after all. One that had restarted, or whose mirror had stalled, said the opposite of the rest. The series then ended and failed by turns, with entries in the log every few seconds.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A failure of late zeros is published as never over, but a checkpoint did not say which those were. And a stalled mirror was believed.

**Fix.** A checkpoint marks those failures. A roster that is over 5 s behind neither ends a failure nor reopens one.

**Test.** `TestAFailureOfLateZerosIsNotOverAfterARestart` and `TestAServerWithAStalledMirrorSaysNothingOfARecovery`.

**Cost.** It takes format 5, and a bit of its checkpoint. While any shard is stalled, such failures do not end.
