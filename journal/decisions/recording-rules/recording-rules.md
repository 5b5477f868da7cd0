# Recording rules are views

> Replaced by [tiles](tiles.md). Recording rules as views.

[Tiles](tiles.md) replaced this design in 0.4.

A recording rule that writes its results back as samples has no history at first, is never corrected for late samples, and hides which hosts were missing.
We store nothing, and replace a recorded name by its expression whenever a query uses it.
No number decided it, and 24 queries over 41 steps agree with what Prometheus really records.

**The problem.** A recording rule must come from summaries, have history the moment it is loaded, and be corrected
by late samples. Prometheus's way, writing each result back as a sample, gives none of the three.

**Options.** Only the last was built; the others were turned down on paper.

- *Write results back, as a producer.* It needs a backfill job, a way to overwrite samples (the first value stays,
  by design), and a watermark for each link of a chain. The certificate would name the ruler, not the absent hosts,
  so a dark depot would become a certified zero one rule further on.
- *Keep results as a second kind of summary.* The same invalidation problem that the planner has already solved once.
- *Expand the name into the expression before planning.* No new state at all.

**Matchers were the hard part.** PromQL cannot filter a result by label. It can be done with `label_replace` and a
join on a marker, but then `ratio{depot="d7"}` waits for every depot, names every absent host, and is blind when any
depot is dark. So a matcher is pushed down to the selectors wherever the label passes through unchanged, and the
join is only the fallback (`topk`, a label made by `label_replace`, `or on (...)`).

**The planner knows nothing of views.** A plan version must be a function of the control stream alone, and rules
live in another stream. The ruler therefore declares the expansions, of rules and of other sets' queries that use
recorded names, as one ordinary set.

**Checked** against what Prometheus's `rules` package really records: 24 queries over 41 steps agree to 1e-9, with
chains, two rules of one name, offsets, ranges and `absent`. Pushing a matcher through every aggregation, tried as a
seeded bug, fails that test. The price is in [docs/alerts.md](../../../docs/alerts.md): above all, an edit changes the past.
A rule that must outlive its samples can now ask for [an archive](rule-archives.md).

**Why an edit still changes the past.** Someone who knows Prometheus expects old points to stay. We could keep each version and
expand a name to `(old and on () vector(time()) < T) or (new and on () vector(time()) >= T)`. That was turned down on paper:

- Every version would be planned, evaluated and waited for until it left the retention, so ten edits make a rule eleven times as costly,
  and a dark depot that only an old version selects would withhold today's answer.
- A new rule has history at once. So its first draft, typo and all, would own the whole of the past, which is worse than Prometheus.
- A range across the edit would mix two meanings. After a change of unit, `r > 2 * (r offset 5m)` would page on a number that was never true.

What must not change is what was decided, and that does not (`TestAnEditedViewHasOneMeaningAndContradictsNoDecision`).

## When one fails

The rules of one name are joined by `or`, so one that failed took its namesakes and their alerts with it. A query that fails is now expanded again, and each
rule that shares its name is tried alone, at the times at which the query needs it. Those that fail are left out, with a warning. A healthy query pays nothing.

Turned down on paper: keeping each rule's health in the log and leaving out the unhealthy ones. Health is about the present, and a graph of last night needs to know about last night.
The price of our way is that a rule which fails at one step of a range is left out of the whole range, and that the salvaged query is not in the plan.

`r = x or r` is expanded to `x or last_over_time(x[1h:])`. Prometheus keeps such a value for ever, which a view cannot do at a bounded cost.
