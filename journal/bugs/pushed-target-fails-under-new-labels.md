# A pushed target that fails under new labels is a clean zero (open)

**How it showed.** Discovery added a label to targets that a Prometheus pushed, and their scrapes failed from then on. Some were missing from clean answers until they recovered, while `up` was 0.

**Found by.** A tester of [the fix for a new address](pushed-target-fails-at-a-new-address.md).

**Cause.** The old `up` ends with a marker, and the new one is another series, whose target has never had the series that are missing. A shard sees the same when one target is removed and an unrelated one is added.

**Fix.** None was built, for lack of time. The fix for a new address follows one `up` from sample to sample, and so does not reach this. Matching two ups of one `job` and `instance` might, but could name a healthy target that is removed.

**Test.** `TestAPushedTargetThatFailsUnderNewLabelsIsNamed` is expected to fail.
