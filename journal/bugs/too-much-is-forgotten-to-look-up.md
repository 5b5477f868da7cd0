# A large graph, or an alerting rule, judges old steps without the series that are forgotten (open)

**How it showed.** With `last_over_time(owner[15d])` as the partner of a join, an old outage is named but no longer withheld once its `owner` series are forgotten. An old step can also be withheld though it was shown.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** [Looking forgotten series up](a-forgotten-partner-withholds-nothing.md) stops at about 16 million samples or 2,048 slices for an operand, or at producers with 700,000 series in all. Alerting rules look nothing up, which matters only to one that reads old steps by `offset`, `@` or a subquery.
The roster's own verdict then stands.

**Fix.** None for what is beyond the bound. With no bound, a week's graph of a large fleet reads as much as its exact answer, which is what summaries are for. Refusing it, or withholding every step in doubt, takes that graph
from every large fleet, since one always lacks somebody. A rule that waited for a lookup would page late just when many hosts are missing and the exact budget is busy.
[Lifetimes in the cold index](../lifetimes.md) would move the bound, and not remove it.

**Test.** `TestAnOutageStaysWithheldHoweverMuchIsForgotten` in `internal/query/coverage`, which is expected to fail.
