# One sender could keep a dead host from being named, and so stop all answers

**How it showed.** A host sent 41 empty probes twice a second, or anybody held nine idle uploads at a gateway. When another host then died it was never declared absent, and after a minute every query that could match it was refused as `stale`.

**Found by.** The outside review of 0.2.

**Cause.** While a shard refuses senders it declares nobody absent, and any one refusal was enough for that. A host could be refused at will, since each of its ports took a place for a backlog. A gateway reported every refusal, whatever its reason and whose it was.

**Fix.** A host has one place and one usual share for all its ports. A host that alone is being refused pauses a shard for a few seconds, once in ten minutes; a longer pause takes at least two. A gateway reports no refusal of one host's token alone, and none among uploads that stall. A batch also weighs by its producer's series, so that thousands of empty ones cannot make the log lag.

**Test.** The tests in `internal/storage/store/writequeue_test.go`, `TestAStormByOneHostsTokenIsNotReported` in `internal/collector/uplink`, and `TestAHostsRefusedPushDoesNotPauseAbsence` and `TestIdleUploadsNeitherKeepOutAPushNorPauseAbsence` in `internal/collector/receive`.

**Cost.** A host that alone is turned away for more than about 15 s is declared absent until it gets through. So is one whose own token a full gateway refuses, if nobody else is refused there. The same was later done for [a few hosts together](../pairs/two-senders-pause-absence.md).
