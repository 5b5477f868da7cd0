# A host was complete at steps before it had started

**How it showed.** An outage was withheld, until the service gained a second pod minutes later. `sum(orders) or vector(0)` then showed it as zeros.

**Found by.** The outside review of 0.2.

**Cause.** Every member of a group counted as complete at every step. The simulation's oracle did the same.

**Fix.** A producer is complete in a group only from its first sample there. Catalogs now say when each series began, if that was later than its producer.

**Test.** `TestAHostIsNotCompleteBeforeItsFirstSample` in `internal/query/coverage`, and the oracle's `checkCoverage`.

**Cost.** A catalog takes 8 more bytes a series. In format 5, the deltas of a roster carry those times.
