# One host could fail a rule for the whole fleet

**How it showed.** A host sent over 50,000 series of `up`, or some hundreds with long labels. `up == 0` failed, so no dead host paged. With `keep_firing_for` and labels that kept changing, a rule's alerts also grew without bound.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The bounds on a decision failed the whole rule, whoever had passed them. And they counted only the alerts that were true at that step.

**Fix.** A rule that is over its bounds is decided without the producers that have over 5,000 results or 1 MiB of labels. Their alerts keep their state. A rule whose alerts take over 128 MiB raises no new one until some have ended. Either pages as `VouchRulesUnknown`.

**Test.** `TestAHostThatFloodsARuleFailsItForNobodyElse` and `TestAlertsThatKeepFiringAreBounded` in `internal/ruler`.

**Cost.** Such a step is worked out twice. A rule that many hosts overfill together still fails.
