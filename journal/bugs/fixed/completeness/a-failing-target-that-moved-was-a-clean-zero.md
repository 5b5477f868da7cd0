# A failing target that was moved to another collector became a clean zero

**How it showed.** A target's scrapes failed. It was given to a new collector and then taken from the old one. From then on its sums were a clean 0, while its `up` was still 0. So they were if it began to fail just as it moved.

**Found by.** A tester of the clients and connectors.

**Cause.** A collector learns a target's series from a scrape that succeeds, so the new one knew none. They stayed the old one's, which ended them with its notes and markers of removal, and by signing off.

**Fix.** A series does not end with its collector's interest in it while its `up` is 0 by another's word.

- For a series that has its target's labels, the shard sees to that. A sign-off leaves it to the stream that feeds the `up`. If the new collector's first zero comes after the removal, within 5 minutes, the failure is opened again, or begins at the removal.
- With `honor_labels` the series may be in any shard. So the verdict on a collector's batch says whether another sender finds one of that producer's targets failing. The old collector keeps such series, as failing, until a verdict says no.

**Test.** `TestAFailingTargetThatMovesIsStillFailing`, `TestAFailingTargetThatMovesIsStillFailingForOtherProducers`, `TestATargetThatFailsJustAfterItHasMovedIsFailing`, `TestAFailingTargetThatNoOtherCollectorHasEndsWithItsOwn` and `TestAFailingTargetEndsWhenBothOfItsCollectorsSignOff`.

**Cost.** It is part of format 5. The word is at the end of a verdict's detail, which earlier versions ignore. A removed target's series under `honor_labels` end up to 5 s later if it was failing, and stay named for as long as any other sender has an `up` of 0 for its `instance`. A failing target of a collector that is run with `--sign-off` stays named for 5 minutes if its producer has another collector. [Some hasty moves are still clean.](a-failing-target-that-is-moved-in-haste.md)
