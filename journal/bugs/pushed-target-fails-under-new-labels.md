# A pushed target that fails under new labels was a clean zero

**How it showed.** Discovery added a label to targets that a Prometheus pushed, and their scrapes failed from then on. Some were missing from clean answers until they recovered, while `up` was 0.

**Found by.** A tester of [the fix for a new address](pushed-target-fails-at-a-new-address.md).

**Cause.** The old `up` ends with a marker, and the new one is another series, whose target has never had the series that are missing. A shard sees the same when one target is removed and an unrelated one is added.

**Fix.** If an `up` with a series' `job` and `instance` is removed at the time of the series' marker, or at the end of its failure, and another begins as 0 between one interval before that and three after, the series is failing until that one recovers or is removed.
It holds through further changes, and if the change is undone. It was tested in simulated time only. [A target that its series cannot be matched with](pushed-target-fails-under-another-name.md) is still missed.

**Test.** `TestAPushedTargetThatFailsUnderNewLabelsIsNamed` and `TestATargetThatFailsUnderAnotherValueOfALabelIsNamed`, and `TestWhatEndsAroundNewLabelsIsNotNamed` for what must stay clean.

**Cost.** It takes format 5. A healthy target that is removed is named if another of its job takes its address within three intervals, and fails at first, as a new pod may.
The old series stay named for 5 minutes after the recovery, like any that does not come back from a failure. Answers are clean until the first zero has come.
