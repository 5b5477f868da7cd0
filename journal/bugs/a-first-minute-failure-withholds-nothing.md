# A target that fails in its first minute withholds nothing (open)

**How it showed.** A group is shown, with a warning, though most of its targets are failing just after a return or a change of labels. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** A new pod fails like that while it starts, and a rollout must not blank its panels.

**Fix.** None yet.

**Test.** `TestATargetThatFailsOnItsReturnCountsAgainstCoverage` in `internal/query` is expected to fail.
