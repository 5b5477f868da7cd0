# An import left the archive of a rule with a filter wrong

**How it showed.** After an import, an archived `topk(1, x)` had two series, and `sum(x) < 18` kept old values. Nothing had been deleted.

**Found by.** An independent test of the fixes that came before.

**Cause.** A block that lacked a point of the old one was taken for the sign of a deletion, and the two were united.

**Fix.** [Deletions are noted](an-import-made-up-for-a-deletion.md), and no longer guessed from results.

**Test.** `TestAnImportTakesPointsFromAnArchiveThatHasLostNoSample` in `ruler`.

**Cost.** None of its own.
