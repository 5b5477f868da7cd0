# A failing target is clean if it leaves its collector before the next has reported it (open)

**How it showed.** A failing Pushgateway was taken from one collector, and given to another half a minute later. Its series had ended, and sums lacked them with nobody named, until it recovered. So it is if the old collector is stopped with `--sign-off`, or if the target dates its samples and the old collector's last scrape succeeded, while none of the new one's has. Series that have their target's labels are clean only from the removal until the new collector's next scrape.

**Found by.** A developer, while fixing [the documented move](a-failing-target-that-moved-was-a-clean-zero.md).

**Cause.** Under `honor_labels`, only a collector that has scraped a target knows which series are its own. Once that one has ended them, nothing connects them with the `up`, which may be in another shard.

**Fix.** None for those. The old collector asks the cluster before it ends them, which covers a move in the documented order. Never ending the series of a target that fails as it is removed would name hosts for a day whenever a dead pod is replaced. Shards could match the time of the removal, as they do for pushed failures, but they cannot tell a collector with a host's token from others, so one host could have any other named.

**Test.** `TestAFailingTargetThatMovesIsStillFailingThoughItsOldCollectorCannotBeTold`, which is expected to fail.
