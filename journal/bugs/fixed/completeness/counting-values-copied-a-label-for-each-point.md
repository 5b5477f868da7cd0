# One count_values took nine gigabytes while hosts were missing

**How it showed.** In two runs of `tools/hostile`, a server passed the bound on memory at the same moment of the attack. In the second it had 12 GiB, of which 7 were strings that one query had made.

**Found by.** The project's own tests or fault scenarios.

**Cause.** To [judge each count on its own](count-values-judges-its-groups-as-one.md), coverage printed the group's labels for every point of every missing member, and kept them. A query chooses the label's name, which may have any length, and only the points were charged.

**Fix.** The labels are printed once for each member, without the value's, and each text is kept once. A point is charged for its place in the table.

**Test.** `TestJudgingCountsCopiesNoLabelForEachPoint` in `query/coverage`.
