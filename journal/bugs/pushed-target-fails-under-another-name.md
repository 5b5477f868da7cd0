# A pushed target that fails under another job or instance is a clean zero (open)

**How it showed.** In a test, a pushed target's `job` changed, and its scrapes failed from then on. Its old series ended, and nobody was named.

**Found by.** A developer, with [the fix for other labels](pushed-target-fails-under-new-labels.md).

**Cause.** That fix finds the new `up` by the `job` and `instance` of the old series. By its code, it also misses a target whose series have others than its `up`, as with `honor_labels`, and one of over eight ups that share both.

**Fix.** None is possible for a new `job` or `instance`: a fleet that retires a healthy target, and adds an unrelated one that is down, sends the same requests. None was tried for the other two cases, for lack of time.

**Test.** `TestATargetThatFailsUnderAnotherJobIsNamed` is expected to fail.
