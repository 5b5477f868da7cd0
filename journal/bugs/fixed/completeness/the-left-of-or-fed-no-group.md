# A dark host on the left of `or ignoring` withheld nothing

**How it showed.** In 4 of 600 seeds of `TestWhatStrictCoverageShowsIsFinal`. `sum by (depot) (x or ignoring (code) y)` showed a dark depot, even with `min_coverage=1`.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** It came with following joins. Such a series is a result itself, and hides its partners. If the matching left it all its labels, only the partners were followed, and it may have none.

**Fix.** It is followed as well whenever they are. That still showed the dark depot of `x or on (job) y`: every lit host's series hides the dark hosts' too, and so counted as complete in their group.
So the series that hide other producers' are judged apart from those that give the results, as for `unless`.

**Test.** `TestASeriesOnTheLeftOfOrFeedsItsOwnGroup` and `TestHidingADarkHostsSeriesDoesNotMakeItsGroupComplete` in `internal/query/coverage`.
