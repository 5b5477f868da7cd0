# An import counted the samples that a drop had discarded, and succeeded

**How it showed.** After `vouch drop orders`, an import said "Imported 120 samples." and exited with 0. It had saved 60.

**Found by.** An independent test of the operator's tools.

**Cause.** A drop is no refusal, so that senders get no error. The importer took all that was not refused for saved.

**Fix.** An import's verdict counts them as refused, and names a series. The command then fails. Nothing else changes, so nobody is named, and it needs no new format.

**Cost.** The servers' count of refused samples includes them.

**Test.** `TestOnlyAnImportIsToldWhatADropHasDiscarded` in `roster`.

**A bug of the fix.** The replay of the last release's logs compares verdicts too, and failed. The count now waits for format 9.
