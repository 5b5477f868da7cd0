# Rules ignore an edge's results if its external labels are on the rule's inputs too

**How it showed.** The hosts had `region="eu"`, and the rule `r = sum(x)`. An edge with just that external label sent its own `r`, of other hosts. `r > 10` did not page for it. Answers warned that it was left out.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sent result [is taken for a copy](copies-of-recorded-series-count-twice.md) if all that the rule reads is sent with the same extra labels. That holds for any constant too, and an archive has no series that was left out.

**Fix.** None is possible from the series. A Prometheus that is being moved from, with the external label `region="eu"`, sends just such an `x` and `r`. Two addresses show nothing, since an agent may have taken over the scrapes while the old server still sends its results. Nor do values that differ, since its rule may be an older one. Doubting both would give each of its alerts a twin, and leave every rule on a total of `r` unknown for as long as the move lasts.

**Test.** `TestAnEdgeThatSharesTheLabelsOfARulesInputsIsTakenForACopy` in `internal/ruler` shows that both send the same batches, from one address or two, and that selecting the edge by its label pages.
