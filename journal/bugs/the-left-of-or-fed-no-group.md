# A dark host on the left of `or ignoring` withheld nothing

**How it showed.** In 4 of 600 seeds of `TestWhatStrictCoverageShowsIsFinal`. `sum by (depot) (x or ignoring (code) y)` showed a dark depot, even with `min_coverage=1`.

**Cause.** It came with following joins. Such a series is a result itself, and hides its partners. If the matching left it all its labels, only the partners were followed, and it may have none.

**Fix.** It is followed as well whenever they are.

**Test.** `TestASeriesOnTheLeftOfOrFeedsItsOwnGroup` in `internal/query/coverage`.
