# Two tests passed or failed by the phase of the clock

**How it showed.** `TestQueriesAndRulesOnHealthyShardsOutliveAnotherShardsMajority` failed two of four runs under the race detector, and `TestTheInterface/an_export_ends_what_it_leaves_out` one of sixteen. Either could refuse any change.

**Found by.** The outside review of 0.2.

**Cause.** The tests were wrong. Once an instant query for the present is learned, it is answered at the last step of its 15 s grid, and says so. That step could precede the sample that the test had just pushed.

**Fix.** The first asks for `source=exact` at its fixed cut. The second waits until a step of the grid has a sample. Both demand the same values as before.

**Test.** Those two.
