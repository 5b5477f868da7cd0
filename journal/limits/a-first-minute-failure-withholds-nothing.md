# A target that fails in its first minute withholds nothing (a limit)

**How it showed.** A group is shown, with a warning, though most of its targets are failing just after a return or a change of labels. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** A new pod fails like that while it starts, and a rollout must not blank its panels.

**Fix.** None. Counting such a target from its first failed scrape was built, and undone. In an independent test eight pods served throughout a rollout with a surge of a quarter.
The new pods got the addresses of removed ones, and failed for 40 s. The removed pods' series then counted against coverage: 80 to 86 of 109 whole sums were refused in three runs of three, where none had been. In two of them a true page came over 40 s later.
A new pod at an old address sends what a target does that fails on its return.

**Test.** `TestATargetThatFailsOnItsReturnIsNamedAndWithholdsAfterAMinute` in `internal/query` pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The target is named, so nothing is silent, and Prometheus has the same sum. Withholding was tried, and refused healthy rollouts.
