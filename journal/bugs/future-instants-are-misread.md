# A query for the future, or for an old cut with no `time`, can be misread (open)

**How it showed.** An offset is lost, a computed window is empty, or a window shrinks.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. `KeepingStarts` rewrites an expression before its durations are resolved, lowers offsets to 0, and takes an old cut for a future instant.

**Fix.** None yet.

**Test.** None yet.
