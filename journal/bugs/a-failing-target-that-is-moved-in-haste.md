# A failing target is clean if it leaves its collector before the next has reported it (open)

**How it showed.** A failing Pushgateway's collector was stopped with `--sign-off`, and another was given the target half a minute later. Its series had ended, and sums lacked them with nobody named, until it recovered. So it is after a removal, if the old collector stops before the next has reported the target, or if that takes over five minutes. Any failing target is clean from its removal until the new collector's first scrape, in the answers that are given meanwhile. Conversely, a host behind `honor_labels` that has just had an outage, even one that is over, stays named as failing for about five minutes after two collectors have both dropped its target, probably because each keeps watch for the other; no fix has been tried for that.

**Found by.** A developer, while fixing [the documented move](a-failing-target-that-moved-was-a-clean-zero.md).

**Cause.** Under `honor_labels`, only a collector that has scraped a target knows which series are its own. Once that one has ended them and is gone, nothing connects them with the `up`, which may be in another shard.

**Fix.** None for those. [The old collector now keeps watch](a-move-outran-the-new-collector.md), which covers the hasty moves in which it is still there. Never ending the series of a target that fails as it is removed would name hosts for a day whenever a dead pod is replaced. Shards could match the time of the removal, as they do for pushed failures, but they cannot tell a collector with a host's token from others, so one host could have any other named.

**Test.** `TestAFailingTargetThatMovesIsStillFailingThoughItsOldCollectorCannotBeTold` and `TestAHostIsNotFailingOnceTwoCollectorsHaveLetItsTargetGo`, which are expected to fail.
