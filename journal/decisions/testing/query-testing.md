# How we know that a summary answer is right

> Current. Summary answers against raw samples, from a seed.

A summary answer passes through many steps that could each give a plausible wrong number, and a cluster is too slow a place to look for one.
So we run the real shards and query engine in one process, and compare their answers with Prometheus's on its own test suite, on public dashboards and on random expressions.
The first 100,000 random expressions showed 16 differences and 2 real faults, and three runs since have shown none.

*Since this was written, the TSDB has given way to [a raw store of our own](../storage/raw-store.md).*

A summary answer passes through a planner, hand-written kernels, retraction of late samples, backfill and a
memo of finished JSON. Any of them can give a plausible wrong number, and a cluster is too slow a place to look
for one. So `internal/query/querytest` runs real shards, TSDBs, plans and the query engine in one process on a
simulated clock, with no log. A random expression costs about 5 ms there.

## Prometheus's own suite

Each case's samples are pushed, one producer for each `instance`, and its query is declared and asked with
`source=auto`. All of it passes. The suite evaluates most cases several times, and we count evaluations:

| from summaries | from raw samples | read no series | expected errors | with `@`, mostly variants that the suite adds (always exact) |
| --- | --- | --- | --- | --- |
| 3,441 | 578 | 605 | 45 | 18,643 |

Two allowances: cases that need features which a default Prometheus has off are held against a default Prometheus
([engine.md](../queries/engine.md)), and the figures that Prometheus appends to its remark on non-monotonic buckets are taken
from the exact path, since summaries carry the remark without them.

The first run failed nearly sixty cases, nearly all over annotations. We could have mapped each annotation's position from the
shared definition back to the client's text, but a table knows only a span of steps around a remark, so it would still
have warned on steps that were fine. Now any remark but the two everyday ones (a counter's name, buckets out of order)
sends the query to the exact path. We first sent the second of those there too, and took it back: a restarted
counter can cause it in an ordinary latency panel.

## Real dashboards and rules

`VOUCH_CORPUS=queries.jsonl go test -v -run Corpus ./internal/query`, on 5,921 queries:

| | queries | `summary` by explain | answered from summaries, like Prometheus | of those, not empty |
| --- | --- | --- | --- | --- |
| panels | 4,188 | 4,105 (98.0%) | 4,105 | 4,025 |
| alerts | 1,451 | 1,450 (99.9%) | 1,450 | 1,393 |
| recording rules | 282 | 282 | 282 | 240 |
| all | 5,921 | 5,837 (98.6%) | 5,837 | 5,658 (96.9%) |

Of the 84 others, 81 read samples later than the step, and 3 read the cluster's own state. The series are made from each
query's matchers, groupings and thresholds, on three hosts, with up to 60 tries for an answer that has a number. The oracle
is the stock engine, to 1e-9. Each query is asked as an instant and on three steps, not over its whole range.

`summary` does not mean small: where no aggregation is local, as in a join on `pod`, producers ship a row for each
series. The explanation here is of an empty fleet, so no budget was in the way.

## Random expressions

`go test -v -run Random ./internal/query -seed 2000 -seeds 1000` takes 92 s on five cores; CI runs six seeds. Half of the
expressions come from promqlsmith. Its subqueries and explicit joins have only bare selectors inside, and those are where our
planner decides, so the other half come from a grammar of our own.

Four hosts push, or send partials as collectors do. They have resets, churn, stale markers, native histograms and hostile
floats; they fall silent, and up to 5% of their samples come late. Half of the queries are declared or learned at the start
and half midway, with late samples landing in the backfill, and a quarter of the runs restart from a checkpoint. Each is asked as a
range and as an instant, and must equal the engine with correctly rounded sums bit for bit, but for a sketch's declared bound
and, when this table was made, 1e-9 on `stddev`. That allowance and the one for the order of series [are gone](../../checks/final-check.md#second-readings-of-the-tests-that-lost-their-allowances).

| of 200,000 answers to 100,000 expressions | |
| --- | --- |
| from summaries, not empty | 111,679 |
| from summaries, empty | 56,670 |
| from raw samples | 27,320 |
| an error on both sides | 3,907 |
| differ only at points where the stock engine, given the series in other orders, also differs from the oracle (`topk` ties, `stddev`, the sign of zero) | 414 |
| answered, where Prometheus fails on duplicates that match nothing | 10 |
| any other difference | 0 |

The first 100,000 had 16 differences. Some were ties that the oracle did not yet recognize; the others were two faults,
in sums of histograms and in variances that overflow ([bugs.md](../../bugs/fixed/before-0.4/bugs.md)). Three runs since, on seeds 0 to 2,999, had none.
Since the exact path took over `min`, `max` and variances ([canary.md](../summaries/canary.md)), the test excuses no order of series and no last bit:
60,000 answers on seeds 0 to 299 had no difference.

## The other laws

- **A refresh equals a fresh answer**, in bytes and in certificate, across revisions and changes of plan: 54,000 refreshes, 8,451 of
  them with groups withheld, and no difference.
- **An answer holds at its cut** while a writer revises and backfills: readers recompute it from raw samples. One of the first
  1,720 differed, which was a real fault.
- **Kernels give the engine's rows** on 4,794 random slices, but for which NaN.
- **What `min_coverage=1` shows is final**: it may not change when an absent host's backlog comes. This found the worst fault, in 83 of
  80,000 expressions, after every example that we had written from [the promises](../../../docs/guarantees.md) had passed. The last (seed 132): under an aggregation, the
  absent host's series that had ended was still inside a range, and was joined to one that had not. Such joins now count ended series too.

## Dashboards from elsewhere

`vouch plan explain` read the dashboards and rule files in VictoriaMetrics's repository, which are not in the corpus. All 470 queries that it could
read were `summary`. It passed over the rest, with reasons: another query language, a variable with no saved value, or a rule file that Prometheus refuses.

## Can these tests fail?

We seeded 12 one-line bugs in repair, backfill, the planner, a kernel, the memo, coverage and a check. Nine were caught at once.
One showed that no test brought a group back after its labels were pruned; one does now. One weakened the sequence check by a step, and
is masked by the same test when rows are read. The last, retracting a raw histogram's row as if its reset hint were steady, still goes unnoticed.
