# An Operator's shards can count a moved group twice, or a divided host by half (open)

**How it showed.** A shard was scaled away with no stale markers, and another took over its Pushgateway. A group without `instance` then added up to 14 for 7, with a warning that the old shard was absent.
And if two shards scrape different jobs of one `instance`, only one's `sum by (instance)` is shown.

**Found by.** An independent tester found the first on real processes. The second showed in a test of [a fix](a-shards-label-broke-joins.md).

**Cause.** A gateway takes a series for a shard's total if it lacks `instance`. A push does not say whether a series was scraped or recorded.

**Fix.** None yet. Labelling the series that lack `job` too broke joins. Give each group an `instance`, and keep `job` in such totals.

**Test.** `TestAPushgatewaysGroupHasTheSameLabelsFromAnyShard` and `TestTheTotalsOfAHostThatIsInTwoShardsStayApart` are expected to fail.
