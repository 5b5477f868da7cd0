# A pod that returned to a pair, and failed its first scrape, was named for all the time it had been gone

**How it showed.** Healthy pods left a pair's discovery, and came back under the same labels four intervals later, still starting. 10 of 16 were then named as failing from their removal on. With one Prometheus or a collector none was.

**Found by.** A tester of [the fix for a target whose next sender cannot reach it](../completeness/a-failing-target-that-leaves-a-prometheus.md). It came with that, but for 1 of those 16.

**Cause.** A zero that follows another replica's marker is taken for a move, or for the failure of a target that this replica still has. That was so even if this replica had sent its markers too.

**Fix.** An `up` remembers which replica sent a marker without being followed. That one's next zero begins a failure of its own. Asking only whether any standby had sent a marker was tried first, and made a clean zero of a target that moves from one pair to another that cannot reach it.

**Test.** `TestATargetThatAPairHasLetGoIsNotNamedForThatTimeWhenItReturns`. With a real pair at 5 s, none of 16 pods is named now.

**Cost.** It is part of format 5. The time is still named if the zero is from a third replica, from one whose markers were lost, or in the same request as those.
