# Correctly rounded sums, without a fork of Prometheus's engine

> Current. Getting those from Prometheus's engine without a fork.

An answer from summaries must have the same bits as one from raw samples, but Prometheus's sums depend on the order of the series.
We compute sums exactly ourselves, and put the results back into the tree that Prometheus's unchanged engine runs.
Prometheus missed the true sum in 27 of 50 orders of one set of values, and being exact costs about 2% more time.

## The problem

An answer from summaries and one from raw samples must have the same bits, so every `sum` and `avg` has to be
independent of the order of its operands. Prometheus's compensated sum is not. Over 50 shuffles of
`1e200, 1e100, 1, -1e200, -1e100` and three zeros, it missed the answer, 1, in 27
(`TestEverySumIsCorrectlyRounded`). Its engine has no hook for aggregations, and it takes only text.

## Options

- **Fork the engine.** More than 5,000 lines to keep in step with upstream, for the sake of one switch case. Not built.
- **Rewrite the text**, and serve each sum's result as a made-up metric. Positions in warnings would move, each
  part would be parsed again, and `@ end()` or `step()` inside a subquery would be resolved against the wrong grid.
  Not built.
- **Replace nodes in the tree.** Chosen. A Prometheus query hands out the statement that it is about to execute,
  and a selector whose `Series` is already set is not read from storage. So we preprocess the tree once, with
  Prometheus's own code, evaluate each sum's operand on the grid where the engine would, add it up with
  `summary.State`, and put the result back as a *hole*. The same holes let the stock engine finish a query whose
  lower parts came from summaries.

Both hooks are exported fields, not promises. An upgrade that changes them fails the suite below.

## What a hole must not inherit from a selector

- **Lookback** would stretch a sum's last point over five minutes. Each gap gets a stale marker.
- **`timestamp()` and `absent()`** treat a bare selector specially. A sum's hole is put in parentheses after
  preprocessing, and they also carry its position for annotations.
- **`info()`** looks up labels at the offset or `@` of its first argument's selectors. The first version lost that in
  `info(sum(x offset 7m))`; reading `info.go` showed it. The hole now takes on that offset, with its points shifted.
- **Memory.** The first version kept an accumulator for every step. `sum(x)[30d:10ms]` has 259 million steps, even
  if `x` has one sample. Steps are now added up 1,024 at a time, skipping the empty stretches.

If an operand has native histograms, the stock engine aggregates it, and decides what to drop and what to warn of.
We replace only its float results. So sums of histograms are Prometheus's, and are not correctly rounded.

## Cost

Three runs each, on a shared 32-core machine with other work running.

| benchmark | time |
| --- | --- |
| `sum by (service) (rate(x_total[1m]))`, 2,000 series, 241 steps: stock | 67.6-67.8 ms |
| the same, exact | 68.6-69.8 ms |
| one step of 20 series: a bare hole, which skips the engine | 3.5-3.6 µs |
| `sum(a)` of a hole, which does too | 5.5-5.9 µs |
| `100 * a / b` | 74-80 µs |

In a profile of the last, 83% of `Eval` is inside Prometheus's `Exec`. At 667 queries a second that is about 0.05
of a core, so we wrote no evaluator of our own for binary operators.

## Prometheus's suite

`enginetest.RunSuite` runs all of `promqltest`: 2,434 cases. The suite turns on two features that a default
Prometheus has off, as we do. 102 distinct expressions give another answer because of them, and for those the
adapter requires the answer of the stock engine with both features off, annotations included.

| file | expressions | feature |
| --- | --- | --- |
| `name_label_dropping.test` | 16 | delayed name removal |
| `start_timestamps.test` | 30 | start timestamps, which Vouch does not store |
| `histograms.test` | 20 | delayed name removal: annotations name the metric only with it |
| `native_histograms.test` | 36 | the same |

We expected only the first two files. Delayed name removal cannot be a cheap switch here: evaluating an operand on
its own ends a query, and that is when names are removed.
