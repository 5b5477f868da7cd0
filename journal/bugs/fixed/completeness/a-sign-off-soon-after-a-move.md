# A sign-off soon after a move from a Prometheus leaves its hosts named

**How it showed.** Ten targets moved from a Prometheus to a collector, which signed off 30 s after the Prometheus had let go. All ten stayed absent, and `sum(x)` was refused.

**Found by.** A tester of [the fix that leaves targets to a successor](signing-off-hid-targets-that-had-moved.md).

**Cause.** For five minutes after its last sample the pusher passes for a successor, so the series are left to it. They end only if the producer carries on without them, or is retired.

**At first.** Passing over a pusher that [has marked the series stale](a-target-that-goes-during-a-move.md) was tried, and the hosts stayed absent, probably because a Prometheus writes no markers for a job that is removed whole. A shorter wait was considered, but the shard does not know the pusher's interval while the two take turns. The markers would then hide a slower pusher's samples from clean answers, which is worse than a false name.

**Why it stays.** Each sender now [ends only its own lane](../../../decisions/completeness/ending-on-proof.md), so the hosts end if the Prometheus has sent stale markers. One that drops a whole job sends none, just like one that is cut off and still scrapes. That its other jobs go on shows nothing either: so they do if it only forwarded the job, for an agent that has died.

**Test.** `TestASignOffEndsWhatAPrometheusHasMarkedStale`. `TestASignOffDoesNotEndWhatAPrometheusHasStoppedSendingWithoutAWord` pins the answer, and `TestAJobThatIsDroppedSendsWhatAnAgentThatDiesDoes` has the twins.
