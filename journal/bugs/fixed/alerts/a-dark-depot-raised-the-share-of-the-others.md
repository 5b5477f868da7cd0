# A dark depot paged for the others' share of a total

**How it showed.** Three depots served the same traffic, and one went dark. `sum by (depot) (r) / on () group_left sum(r) > 0.4` fired for the other two after 45 s. So did `sum(r) / count(count by (job) (x)) < k`, and a rule on one host's share after that host's short gap.

**Found by.** A tester of the core.

**Cause.** Two totals were taken to keep their proportion if their selectors lacked the same producers. How each was grouped was never asked, and any `count` or `sum` passed for a total, also one with a term for each job.

**Fix.** The labels of the producers' targets are followed through each side. The lack cancels only if both sides put the same producers in a group with each absentee. A label that a join brings in is taken to divide them. A total with a term for each group cancels against a plain one only if the absentees' groups have nobody else, and a count against a rate only when no window is fading. Where whole groups are missing, a share that is too low in another is sure, and still pages.

**Test.** `TestNoLackMovesAQuotientOfSteadyHosts` and `TestAShareStillPagesWhileADepotIsDark` in `internal/ruler`.

**Cost.** While over a tenth of the whole is missing, a share that really is too high is held back, like any outcome that the missing could explain. So is one that is too low, if some group is only partly missing. `VouchRulesUnknown` says so. If the sides differ in a label of the targets, assessing the rule may take a pass over the producers. Labels that only some of a target's series have [followed](a-share-by-a-label-of-one-metric-paged.md).
