# A target that moved was clean if its old scraper let it go before the new one's next scrape

**How it showed.** Failing targets with `honor_labels` were moved in the documented order, to a collector that had a longer interval or was restarting. Their sum was a clean 0 until they recovered. So it was if the old collector signed off, or let them go before the new one had them. Healthy targets that moved to a slower collector, from a collector or a Prometheus, were absent from clean answers for up to its interval.

**Found by.** A tester of recent fixes, and a developer for the hasty moves.

**Cause.** A target counted as moved only if its newest sample was the new collector's. The old one asked once, and then forgot the series. For a Prometheus's marker, the collector's schedule was reckoned from the pusher's own last sample.

**Fix.**

- If two collectors have shared a producer in the last five minutes, a removal's markers are dropped, and the series are left to the other [as at a sign-off](signing-off-hid-targets-that-had-moved.md). The markers of the second to let a series go are saved.
- The verdict then says that a target fails elsewhere for as long as the other has yet to speak of a recent failure.
- A collector remembers for five minutes the failing series that it has ended under `honor_labels`, and for a short while the dated ones. If a verdict shows that the target has moved, it marks them as failing since its last scrape.
- One that signs off after such a verdict leaves those series failing, and does not retire their producers.
- A Prometheus's marker is dropped if it scrapes by turns with a collector that is still there.

**Test.** `TestATargetMovesToASlowerCollector`, `TestATargetThatIsReloadedAwayMovesToASlowerCollector`, `TestATargetIsFailingIfOnlyTheSlowerCollectorThatItMovesToCannotReachIt`, `TestATargetEndsWhenBothOfItsCollectorsLetItGo`, `TestSigningOffDoesNotEndATargetThatAnotherCollectorFindsFailing`, `TestAFailingTargetThatMovesIsStillFailingForOtherProducers` and `TestAPrometheusThatLetsGoOfATargetHidesNoSamplesOfASlowerCollector`.

**Cost.** It is part of format 5. A series that is left to a slower collector can be named until that one's next scrape, and for five minutes if it does not have the series. A failing target with `honor_labels` that two collectors both let go is named for up to five minutes more. A collector sends empty batches for five minutes after it has removed such a target. What a sign-off leaves failing stays named until it comes back, or at worst for `--retire-after`.
[Some moves to a slower scraper still left a hole.](a-move-to-a-slower-prometheus.md)
