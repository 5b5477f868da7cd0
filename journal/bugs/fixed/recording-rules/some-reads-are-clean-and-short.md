# Some reads are clean and too short

**How it showed.** An import does not change the archived steps of a rule that reads itself, nor the points that version 0.2 or 0.3 archived.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Each step of a cycle rests on all before it. An old block does not say what it was made of, so a deletion may have come since.

**Fix.** `vouch import` refuses such samples, or has the steps named: see [An archive follows a change, or refuses it](../../../decisions/recording-rules/following-or-refusing.md).

**Tried before.** To follow the import, a cycle's archive would have to be given up from the import on, and evaluated again a step at a time.
Two attempts were built and run. Redoing a cycle's blocks like any others changed nothing, since each step read the step before from the archive.
Evaluating each block in a private session, whose terms end with the file before, passed the test. But a server that had been asked once before the redo went on giving the peak as 521, while `source=exact` gave 9000.
It was not kept, since a cycle that restarted at expired samples would also overwrite its archive. It needs three more things. The work must keep its progress, since a month at 15 s is 170,000 queries, which may outlast an attempt, and a deletion waits for it.
The members of a cycle must advance together, though their blocks end at different steps. And the kept steps after the archive, and those of its readers, must be dropped once it is done.
Naming the revision instead would make healthy archives warn for good, since the watch for revisions finds more than has come for the rule.

**Test.** `TestAnImportIsInTheArchiveOfACycleOrIsNamed` and `TestAnImportIsRefusedOrNamedInAnArchiveOfFormat5` in `internal/ruler`.
