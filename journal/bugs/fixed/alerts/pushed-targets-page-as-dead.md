# New and removed targets of a Prometheus paged as dead

**How it showed.** Between its first and second scrape, every new target at an interval of a minute paged as `HostDead`. So did a target that discovery had removed, until its stale markers came.

**Found by.** The outside review of 0.2.

**Cause.** A pusher paged as soon as it was overdue. But one sample says nothing of its interval, and Prometheus writes the markers only 1.1 intervals after the scrape that would have come next.

**Fix.** The roster publishes until when an absent pusher's silence is excused: 5 minutes after a single sample, and else 1.1 intervals and 10 s after its scrape was due. The zeros of `up` and `vouch_producer_absent` wait for both, and `vouch_producer_up` for the first. Answers name it as soon as before.

**Test.** `TestANewPushedTargetPagesOnlyOnceNoIntervalExplainsItsSilence`, `TestANewSlowTargetOfAKnownHostPagesNobody` and `TestAPushedTargetThatIsRemovedPagesNobody` in `internal/ruler`. `TestARuleOnUpSeesAHostThatDiedWithItsCollector` has the new times.

**Cost.** A pushed target that dies pages later by that much. Deltas carry the excuse in format 5.
