# Some reads are clean and too short (open)

**How it showed.** An import does not change the archived steps of a rule that reads itself, nor the points that version 0.2 or 0.3 archived.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Each step of a cycle rests on all before it. An old block does not say what it was made of, so a deletion may have come since.

**Fix.** None yet. A cycle's archive would have to be given up from the import on, and evaluated again a step at a time.

**Test.** `TestAnImportIsInTheArchiveOfACycleOrIsNamed` in `internal/ruler` is expected to fail.
