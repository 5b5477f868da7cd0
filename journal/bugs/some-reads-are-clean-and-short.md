# Some reads are clean and too short (open)

**How it showed.** A rule that reads itself forgets under a short retention. Imports miss some archived steps.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Lost history is not reported.

**Fix.** None yet.

**Test.** `TestAnImportIsInTheArchiveOfACycleOrIsNamed` in `internal/ruler` is expected to fail.
