# An interval or offset of centuries kept servers unready, or failed all changes of rules

**How it showed.** With `interval: 290y`, or a declared range of 100 years, the backfill did not end. With the largest `query_offset`, every team's change got a 400 that quoted the first team's expression.

**Found by.** An independent test of teams and bad input.

**Cause.** Nothing bounded these durations. Their sums overflowed, or reached before the years that the engine can count, or asked for hundreds of millions of steps.

**Fix.** More than ten years is refused before it is saved. What is saved already is bounded as it is planned, and a view's history has at most 524,288 steps.

**Test.** `TestNoSavedQueryMakesABackfillWithoutEnd` in `internal/promql/plan`, and `TestABadFileIsRefusedWithItsLine` in `internal/ruler/rule`.

**Cost.** A file with a longer interval has to be edited before it is loaded again.
