# A window counted a copy beside its result (a limit)

**How it showed.** A Prometheus with an external label evaluated the same rule 20 s after Vouch's steps, and a pod ended. `sum(max_over_time(pod:mem[30m:1m]))` was 207 for 107.
So was the sum of a window over `pod:mem * 1`, recorded by a second rule.

**Found by.** An independent tester of [the fix that judges a copy step by step](../bugs/fixed/recording-rules/a-copy-was-judged-by-the-whole-range.md), on real processes. That fix caused it.

**Cause.** A copy was hidden only at the times when its result was seen. It ends later than the result and may begin sooner. One such point is a series of its own in every window that gathers it.

**Fix.** A copy stays hidden for a lookback after its result, unless the rule has ended. Those earlier results are read apart from the selector's own, so a step is the same in every range.
In a subquery, a copy is left out of the whole window of each step that sees the result. That covers its beginning too.

**Rejected.** Hiding only the samples that were taken while the result stood: Prometheus backdates the stale markers of a target that is gone, so its rule has results after them.
Looking ahead for a result: a step would have one value at the watermark and another later, and a second rule would keep whichever its server met.

**Cost.** An edge's series that only looks like a copy is left out for 5 minutes more, with the warning. A name under which something is sent has its steps looked up twice.
Graphs of 6 hours of 2,000 pods, half of which come and go, took 0.3 to 0.7 s of CPU, and 0.3 to 1.1 s before (one run each).
A subquery needs a stretch for each step that falls between a copy's beginning and its result's: `[10m:10s]` every 20 s over a rule of 30 s and 1,000 pods took 7 s, and 0.5 s every minute.

**Still open.** A second rule keeps a copy at a step of its own that comes before the first result, as one with a shorter interval may. If it keeps the labels, a window over it has both series.
At that step the copy looks just like history that was sent before its inputs, which must count.
Hiding a sent series from other rules until the first rule's next step was built, and undone. It cured this case, but an edge's series that is no copy lost its first three steps: a total over the finer rule was 812 for 1,112.
Hiding only the sure copies would spare that edge. It was not built: a copy is told by the labels that it has beyond a result's, and at that step there may be no result at all.

**Tests.** `TestAWindowCountsNoEndOfACopyBesideItsResult` and, for what is open, `TestAFinerRuleKeepsTheBeginningOfACopyAsASecondSeries`, in `internal/ruler`.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. They are two series, which Prometheus would count twice at all times.
