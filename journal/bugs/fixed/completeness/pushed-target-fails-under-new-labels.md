# A pushed target that fails under new labels is a clean zero

**How it showed.** Discovery added a label to targets that a Prometheus pushed, and their scrapes failed from then on. Some were missing from clean answers until they recovered, while `up` was 0.

**Found by.** A tester of [the fix for a new address](pushed-target-fails-at-a-new-address.md).

**Cause.** The old `up` ends with a marker, and the new one is another series, whose target has never had the series that are missing. A shard sees the same when one target is removed and an unrelated one is added.

**At first.** One was built, and undone. It took a new `up` that began as 0, with the `job` and `instance` of one that had just been removed, for the same target. No such target was clean any more.
But a healthy rollout whose pods keep their addresses, and refuse their first scrapes, sends the same. A tester had 17 to 20 of 20 such hosts named for five minutes, and `VouchRulesUnknown` paged in three runs of three. That takes only plain use, and this bug takes a change of labels together with a failure, for which `up == 0` pages.

**Fix.** [Ending on proof](../../../decisions/completeness/ending-on-proof.md): a target under new labels succeeds the old one, whose series are named just while its `up` is 0. For the first minute that withholds nothing, so a rollout pages nobody.

**Test.** `TestAPushedTargetThatFailsUnderNewLabelsIsNamed` and `TestARolloutThatRefusesItsFirstScrapesWithholdsNothingForAMinute`.
