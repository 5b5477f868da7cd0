# A target that moved from a Prometheus to a slower collector that could not reach it was a clean zero

**How it showed.** A Prometheus scraped 20 targets every 5 s, and a collector failed to every 15 s. The Prometheus then dropped them, and 37 s later 14 were a clean 0 while their `up` was 0. In the other direction it was 1 of 12.
In simulated time it showed too if the next sender came only after the removal, and five minutes after one of a pair had let go of a target that the other still found failing.

**Found by.** A tester of the last fixes.

**Cause.** The pusher's `up` of 1 closed the collector's failure, and its stale markers then ended the series. A zero reopened only what another collector had had. In the other direction, a collector that retired a producer also ended the `up` that the pusher had had last, and its failure with it.

**Fix.**

- A collector's zero that follows a pusher's sample begins a failure just after that sample, so the markers of a removal fall inside it whenever they come.
- A pusher's zero that follows another sender's marker, within five minutes, begins or continues a failure from that marker.
- A collector that retires a producer leaves to the pusher what that has had last.

**Test.** `TestATargetIsFailingIfItMovesFromAPrometheusToASlowerCollectorThatCannotReachIt`, `TestATargetThatMovesToOrFromAPrometheusIsFailingIfItsNextSenderCannotReachIt` and `TestAFailingTargetIsStillFailingIfOnlyOneOfAPairLetsItGo`. With a real Prometheus, 44 of 119 such targets were named before, and all after.

**Cost.** It is part of format 5. A series that ended between the pusher's last scrape and the collector's zero is named as failing. So is the time for which a target was gone, if it is back within five minutes and another sender finds it failing, or a replica that [has not let it go](../pairs/a-pod-that-returned-to-a-pair-was-named.md). A target is [still clean until its next sender has reported it, and with `honor_labels` for longer](a-failing-target-that-is-moved-in-haste.md).
