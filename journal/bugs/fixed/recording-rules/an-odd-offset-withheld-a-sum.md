# One absent host withheld a sum over a recorded name with an odd offset

**How it showed.** With 19 of 20 hosts, `sum(part offset 15s)` was shown, and `sum(part offset 10s)` withheld. The rule ran every 15 s.

**Found by.** An independent comparison of the promises of two releases.

**Cause.** An aggregation that sees through a rule was judged at multiples of the rule's interval. With another offset those are not the steps that it reads, so it fell back on each series' own verdict.

**Fix.** It is judged at each rule's `Beat`, which has the offset as its phase. Under `@`, and in a rule whose interval is a multiple of its input's, the offset is rounded to the step that is read.

**Cost.** One more look at the producer count for each further phase.

**Not covered.** [Over 256 rules, and rules whose intervals do not divide](../../open/large-aggregations-withhold-too-much.md).

**Test.** `TestASumIsJudgedAtTheStepThatItsOffsetReaches` in `internal/ruler` holds six forms to the verdict of the step that they read, as an outage begins and ends.
