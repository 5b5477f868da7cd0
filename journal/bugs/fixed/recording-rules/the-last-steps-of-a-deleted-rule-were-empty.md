# The steps of a deleted rule that had yet to be archived were empty, and not withheld

**How it showed.** A rule with an archive was deleted. `count_over_time(r[20m])` for a time just before that was then 7, with no word of missing steps, and `sum(r) or vector(0)` was a clean 0.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** Steps after the archive's last come from the rule's view. Without the rule there is none, which looked like a time with no series.

**Fix.** The ledger notes when the name's last rule was deleted. The steps from the archive's last until then are a gap like any other, unless the rule comes back.

**Test.** `TestTheLastStepsOfADeletedRuleAreKept` in `internal/ruler`.

**Cost.** The ledger has a new field in format 5, so a deletion in format 4 leaves no gap. What was sent under the name in that time is withheld too, unless the query has `min_coverage=0`.
