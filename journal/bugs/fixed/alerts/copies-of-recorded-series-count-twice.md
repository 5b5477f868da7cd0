# Some results of a Prometheus with the same rules were counted twice

**How it showed.** A Prometheus with external labels sent the results of rules that Vouch has too, and `sum(r)` was cleanly doubled. That happened for a rule with `absent`, for an `or` or namesakes of which only one side aggregates, and whenever it sent only results, for hosts that collectors scrape. This came with [reading what is sent under a recorded name](../recording-rules/recorded-name-hides-samples.md), and was in no release.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A sent series was taken for a copy only if the rule's text showed that it drops the extra labels, and one of its inputs had them. In doubt, the series was counted.

**Fix.** The text no longer matters. The rule's results are asked for, and a sent series counts only if it has just the labels of one, or differs from each in the value of a label that both have. Any other is left out with a warning, and is read by one of its own labels or by `__sent__=""`. If its sender also sends all that the rule reads, it is taken for a copy. An input of which nobody has a series, such as an error that has yet to happen, does not count: at first it did, and a move then gave such alerts twins, and held totals back. Otherwise nobody can tell, so an alerting rule is evaluated both with it and without it, and is unknown where the two differ. A result that keeps the sender's own labels is true either way, and pages.

**Test.** `TestCopiesOfARulesResultsAreKnownWhateverTheRule`, `TestACopyIsKnownAtTheTimeThatIsAnswered`, `TestAnInputWithoutSeriesPutsNoCopyInDoubt` and `TestARulePagesOnlyForWhatIsTrueWhetherOrNotASeriesIsACopy` in `internal/ruler`.

**Cost.** While anything is sent under a recorded name, a query evaluates its rule up to three times. The results of an edge Prometheus are left out of totals until a label tells them apart, as `labels: {site: hq}` on the rule does. An archive lacks the series that were left out, so a rule that reads one is decided without them.
