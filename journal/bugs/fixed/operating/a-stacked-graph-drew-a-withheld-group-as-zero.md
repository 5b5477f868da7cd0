# The page's stacked graph and heatmap drew a withheld group as zero

**How it showed.** While a depot was withheld, the top of the stack dipped by its share, and a heatmap's cells faded. Only the hatching said why.

**Found by.** The outside review of 0.2.

**Cause.** Both views add up whatever points there are at a step.

**Fix.** They leave out the steps at which any group is withheld. The plain graph still shows the other groups there.

**Test.** `TestTotalsLeaveOutTheStepsAtWhichAGroupIsWithheld` in `tools/browser`.
