# A team could page and record as another by way of `scalar`

**How it showed.** A team with a pattern loaded `label_replace(...) * scalar(orders)`, whose results had another team's label.
Without teams, a recorded name of that form was clean and empty when it was selected by its new label.

**Found by.** An independent test of teams, and a review of causes.

**Cause.** `team.keeps` took `scalar(x)` to have the labels of `x`.

**Fix.** Only a call that returns series keeps a label. The guard is still an analysis at loading: results are not checked one by one.

**Test.** `TestAScalarLendsNoLabelToARulesResults` in `internal/team`.

**Cost.** A team's file that passed only by this mistake is refused when it is loaded again.
