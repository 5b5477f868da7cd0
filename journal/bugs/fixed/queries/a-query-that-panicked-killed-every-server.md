# A query that panicked killed every server, again at each start

**How it showed.** A reader asked `avg(absent(nothing{"\xffheadcount"="1"}))` a few times. It was learned, and all three servers died while warming it, also after each restart.

**Found by.** The outside review of 0.2.

**Cause.** `absent` turned the matcher into a label, whose name is the one that the engine keeps for its own series counts, and a group then had no members. Only requests had a `recover`. Warming, prefetching, rules and the canary did not.

**Fix.** A matcher whose name is not UTF-8 is refused. Every query, on whichever goroutine, passes through `attempt.run`, which turns a panic into the error of that query. It is logged and counted in `vouch_query_panics_total`, its results cache is emptied, and a learned query with that expression is dropped for half an hour. A panic in binding a view leaves it to the engine, and one in evaluating a view closes it. Servers count those too.

**Test.** `TestAPanicFailsItsQueryAndIsReported` and `TestNoQueryCanForgeTheEnginesOwnLabels` in `query`, and `TestALearnedQueryThatPanicsIsDropped` in `control`. `TestABugInOneViewLeavesTheOthers` in `partial`.
