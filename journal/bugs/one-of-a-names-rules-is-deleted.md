# If one of several rules of an archived name is deleted, its last steps are left out of clean answers (open)

**How it showed.** Two rules recorded `r:x` with a retention, one for each value of `svc`. The one for `b` was deleted. From the archive's last step until the deletion, `sum(r:x)` was then a clean 1 where it had been 2, and `count_over_time(r:x{svc="b"}[60s])` was 24 in place of 60. Older steps still had `b`, so a graph dropped before the deletion. That time is at least `--max-late`, and is then archived as it is.

**Found by.** A tester of [the fix for a name's last rule](the-last-steps-of-a-deleted-rule-were-empty.md). The build before that fix did the same.

**Cause.** Steps after the archive's last come from the rules that the name has now. The ledger notes a deletion only if it leaves the name with none.

**Fix.** None yet.

**Test.** `TestTheLastStepsOfOneOfANamesRulesAreNotLeftOutOnceItIsDeleted` in `internal/ruler`, which is expected to fail.
