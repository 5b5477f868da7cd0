# The end of a gap paged falsely, and a short one held a rule for its whole window

**How it showed.** Samples were lost for 70 s. When they came again, "traffic dropped" paged and a firing alert resolved. But a gap of 40 s held back `avg_over_time(recorded[1h]) > 100` for an hour.

**Found by.** The outside review of 0.2.

**Cause.** Rules had the coverage of graphs, which counts a gap only at the steps inside it, and a withheld step of a subquery at every step that reads it.

**Fix.** For a rule, gaps count while they are over a tenth of the window, for at most 15 minutes after their end. A host that is back keeps its samples in. Subqueries are weighed likewise, and where a few wrong steps could sway the function, the rule is evaluated without them.

**Test.** `TestTheEndOfAGapNeitherPagesNorResolves`, `TestAHostThatIsBackPagesForWhatIsTooHigh`, `TestAShortGapThatIsOverHoldsNoRuleBack`, `TestManyShortGapsAddUp` and `TestTheWithheldStepsOfARecordedNameSwayNoRule` in `internal/ruler`.

**Cost.** A true "too low" waits for up to 15 minutes after a gap, and so does a resolve. A rule that does without some steps is answered from raw samples while its window has them.
