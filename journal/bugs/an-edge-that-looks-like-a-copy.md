# Rules ignore an edge's results if its external labels are on the rule's inputs too (open)

**How it showed.** The hosts had `region="eu"`, and the rule `r = sum(x)`. An edge with just that external label sent its own `r`, of other hosts. `r > 10` did not page for it. Answers warned that it was left out.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sent result [is taken for a copy](copies-of-recorded-series-count-twice.md) if all that the rule reads is sent with the same extra labels. That holds for any constant too, and an archive has no series that was left out.

**Fix.** None is possible from the series. A Prometheus that is being moved from, with the external label `region="eu"`, sends just such an `x` and `r`, and remote write does not say which sender a request is from. Doubting both would give each of its alerts a twin, and leave every rule on a total of `r` unknown for as long as the move lasts.

**Test.** `TestAnEdgeThatSharesTheLabelsOfARulesInputsIsTakenForACopy` in `internal/ruler` shows that both send the same series, and that selecting the edge by its label pages.

**Open again.** It was listed as a limit, but [a second reading](../changed-checks-7.md#limits-whose-proof-does-not-hold) found that no twin covers all of it.
