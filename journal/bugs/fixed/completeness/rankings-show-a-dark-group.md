# A ranking or an extreme shows a group that lacks its hosts

**How it showed.** Eight of a depot's ten hosts were dark. Its sum was withheld, but `bottomk(1, …)` of the sums gave it as 40 for 200, with only a warning. So did `topk(1, …)`, `min`, `max` and `quantile`. 0.5 had withheld the rankings.

**Found by.** An independent test of alerts.

**Cause.** Coverage is judged at the outermost aggregation, where few hosts of the fleet are missing. `climbRanking` takes a ranking of one for a `max`.

**Fix.** `coverage/picks.go` judges the totals under each `min`, `max`, `quantile` and ranking by themselves, and leaves out those of one producer. If some are withheld, it evaluates the members at the query's cut,
and withholds the points whose value only such totals have. An outermost ranking needs no values, since its results have their members' labels. Nor does a group that lacks too much as a whole.

**Cost.** Only while a producer is missing: a walk of the query's tree, and for a query that picks among totals, a count of those totals' producers. While one of them is withheld, its operand is evaluated a second time for those steps,
past the results cache. With 2,000 hosts in 200 depots, one of them dark, a cached refresh of 15 minutes took, in three alternate runs without and with the fix:

| of the depots' sums | without, µs | with, µs |
| --- | --- | --- |
| themselves | 250, 174, 246 | 248, 227, 241 |
| `topk(5, …)` | 23, 15, 29 | 25, 26, 25 |
| `topk(1, …)` | 10, 9, 17 | 15, 15, 23 |
| `max` | 9, 8, 15 | 1,184, 1,292, 1,265 |

`topk(1, …)` lists a dark total as withheld, picked or not, as `topk(2, …)` does.
Past eight evaluations, in a cycle of rules, or if `source=summary` cannot give the members, the result is withheld whatever it picks.

**What failed.** Counting the producers that are down, to tell a group of one: the count is of outages, so one host could pass for two. It now decides only where all are down, and errs towards withholding.
The naive twin found that, and turned out itself to count a replaced host twice in a group with no complete one.

**Fixed later.** [A sum over a recorded pick](a-sum-of-a-recorded-pick-is-partial.md), and [a total that keeps `instance`](a-total-without-host-is-picked.md).

**Test.** `TestNoRankingShowsAGroupThatIsWithheldByItself` in `internal/query`, and `tools/sim/testdata/partial_totals.txt`. The judge and the simulator's oracle work out which member is picked, and check both showing and withholding.
`FuzzWhatIsMissingIsNeitherEmptyNorZero` had demanded that a dark queue be picked. It now works out which is, and demands that a short one is not shown.
