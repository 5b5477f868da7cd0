# A ranking or an extreme shows a group that lacks its hosts (open)

**How it showed.** Eight of a depot's ten hosts were dark. Its sum was withheld, but `bottomk(1, …)` of the sums gave it as 40 for 200, with only a warning. So did `topk(1, …)`, `min`, `max` and `quantile`. 0.5 had withheld the rankings.

**Found by.** An independent test of alerts.

**Cause.** Coverage is judged at the outermost aggregation, where few hosts of the fleet are missing. `climbRanking` takes a ranking of one for a `max`.

**Fix.** None has been tried. The groups within need judging too.

**Test.** `TestNoRankingShowsAGroupThatIsWithheldByItself` in `internal/query` is expected to fail.
