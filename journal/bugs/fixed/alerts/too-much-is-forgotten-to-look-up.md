# A large graph, or an alerting rule, judges old steps without the series that are forgotten

**How it showed.** With `last_over_time(owner[15d])` as the partner of a join, an old outage is named but no longer withheld once its `owner` series are forgotten. An old step can also be withheld though it was shown.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Looking forgotten series up](../completeness/a-forgotten-partner-withholds-nothing.md) stops at about 16 million samples or 2,048 slices for an operand, or at producers with 700,000 series in all. Alerting rules look nothing up, which matters only to one that reads old steps by `offset`, `@` or a subquery.
The roster's own verdict then stands.

**Fix.** [The verdict without lookups is now on the safe side](../../../decisions/completeness/lifetimes.md#beyond-the-bound-of-the-lookups), and lookups only take back what it withholds in excess. Alerting rules make them too.
More seeds also found that a series which had paused counted as having been there meanwhile, and so excused its host's absence once it was back.

**Test.** `TestAnOutageStaysWithheldHoweverMuchIsForgotten`, `TestWhereverTheLookupsStopNothingMoreIsShown`, `TestAnAlertingRuleJudgesAnOldStepAsAGraphDoes` and `TestALongGraphOfAFleetThatChurnsAndAlwaysLacksSomebodyIsAnswered` in `internal/query/coverage`.
