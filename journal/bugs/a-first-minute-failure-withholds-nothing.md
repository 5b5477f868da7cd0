# A target that fails in its first minute withholds nothing

**How it showed.** A group is shown, with a warning, though most of its targets are failing just after a return or a change of labels. The manual had made an exception of this, where it had been promised otherwise.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** A new pod fails like that while it starts, and a rollout must not blank its panels.

**Fix.** The exception is gone. Such a target counts from its first failed scrape, like one that restarts in place. A pod with a new `instance` has had no series, and still counts against nothing.

**Test.** `TestATargetThatFailsOnItsReturnCountsAgainstCoverage`. `TestAPodThatRefusesItsFirstScrapesWithholdsOnlyAStrictSum` replaces the test that pinned the exception.

**Cost.** A Prometheus pushed 20 targets that kept their `instance`, got a new label and failed as they did so. With one at a time, answers and alerts were as before.
With five at a time for three minutes, their sum was refused throughout, and `VouchRulesUnknown` fired after two minutes. The sum had been shown a quarter short, with a warning.
