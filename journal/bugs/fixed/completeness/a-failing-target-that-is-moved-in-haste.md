# A failing target is clean if it leaves its collector before the next has reported it

**How it showed.** A failing Pushgateway's collector was stopped with `--sign-off`, and another was given the target half a minute later. Its series had ended, and sums lacked them with nobody named, until it recovered. So it is after a removal, if the old collector stops before the next has reported the target, or if that takes over five minutes. Any failing target is clean from its removal until the new collector's first scrape, in the answers that are given meanwhile. Conversely, a host behind `honor_labels` that has just had an outage, even one that is over, stays named as failing for about five minutes after two collectors have both dropped its target, because each keeps watch for the other.
One more shows in simulated time. A host behind `honor_labels` is clean if its target leaves a Prometheus for a collector that has never reached it, however long they overlap.

**Found by.** A developer, while fixing [the documented move](a-failing-target-that-moved-was-a-clean-zero.md).

**Cause.** Under `honor_labels`, only a collector that has scraped a target knows which series are its own. Once that one has ended them and is gone, nothing connects them with the `up`, which may be in another shard.

**At first.** None for those. [The old collector now keeps watch](a-move-outran-the-new-collector.md), which covers the hasty moves in which it is still there. These were built and taken out:

- A collector that signs off leaves such series failing. That mends the first case. But a target that had failed one scrape before its collector signed off for good then had its hosts still named three hours later, and an exporter often stops before its collector.
- The shard tells a collector of no failure once the target's `up` has a marker. That ends the false alarm, and makes a clean zero of a target whose next collector cannot reach it and is restarting as it moves. Doing so only if the other collector was there at the marker left the false alarm.

Shards could match the time of the removal, as they do for pushed failures, but they cannot tell a collector with a host's token from others, so one host could have any other named.

**Fix.** [Ending on proof](../../../decisions/completeness/ending-on-proof.md): a sender that finds a target failing inherits its last known series. Under `honor_labels`, servers relay the new sender's failure to the old one's lanes, and a collector's batches now say whether they came with a host's token. Only the time in which nobody has the target is clean. Series that their target dates still depend on the old collector's watch.
At first that held only if the relay of the target's removal came before the sign-off of its series, which otherwise gave them up for good. A real relay takes a moment, but the test's did not, and it failed in only 39 of 100 runs. The removal now takes the giving up back.

**Test.** `TestAFailingTargetThatMovesIsStillFailingThoughItsOldCollectorCannotBeTold`, `TestAHostIsNotFailingOnceTwoCollectorsHaveLetItsTargetGo` and `TestAHostBehindHonorLabelsIsFailingIfItsTargetLeavesAPrometheusForACollectorThatCannotReachIt`.
