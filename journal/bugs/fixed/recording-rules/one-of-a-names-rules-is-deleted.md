# If one of several rules of an archived name is deleted, its last steps are left out of clean answers

**How it showed.** Two rules recorded `r:x` with a retention, one for each value of `svc`. The one for `b` was deleted. From the archive's last step until the deletion, `sum(r:x)` was then a clean 1 where it had been 2, and `count_over_time(r:x{svc="b"}[60s])` was 24 in place of 60. Older steps still had `b`, so a graph dropped before the deletion. That time is at least `--max-late`, and is then archived as it is.

**Found by.** A tester of [the fix for a name's last rule](the-last-steps-of-a-deleted-rule-were-empty.md). The build before that fix did the same.

**Cause.** Steps after the archive's last come from the rules that the name has now. The ledger notes a deletion only if it leaves the name with none.

**At first.** One was built and not kept. When an edit left a name with fewer rules, the ledger noted the labels of each that had gone. Series with those labels were withheld from the archive's last step until then, unless a rule with them came back. That passed the test, and a plain move to another file lost nothing. But it refused answers that are right today, even once their steps were archived:

- A rule need have no labels of its own, as in `count by (depot) (load{depot="d2"})`. Deleting such a one withheld the series of all the others.
- Two rules that were merged into one, by a deletion and then an edit, withheld everything, though no series was missing.
- A rule that was deleted and came back with another label withheld `sum(r)`.

Each would spoil a day of the archive at the default `--max-late`, and every window over it, for as long as the retention. The ledger cannot tell a deletion from the first half of an edit. A real fix would keep the deleted rule until its steps are archived, and evaluate it for just those.

**Fix.** [Tiles](../../../decisions/recording-rules/tiles.md) closed it. Each version of a rule has its own term, which keeps its text until its steps up to the deletion are pinned.

**Test.** `TestTheLastStepsOfOneOfANamesRulesAreNotLeftOutOnceItIsDeleted` in `internal/ruler`.
