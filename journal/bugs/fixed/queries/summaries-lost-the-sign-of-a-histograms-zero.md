# Summaries lost the sign of a histogram's zero

**How it showed.** In a random test, `count_values` over `h / x` had the value `{count:-0, sum:-0}` from raw samples, and `{count:0, sum:0}` from summaries.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A summary holds a histogram's fields as exact sums, which have one zero.

**Fix.** A view of single series that meets such a histogram leaves that step to the exact path.

**Test.** `TestAHistogramKeepsTheSignOfItsZeros` in `internal/query`.

**Cost.** A query that negates an idle histogram, and does not add it up, is answered from raw samples.
