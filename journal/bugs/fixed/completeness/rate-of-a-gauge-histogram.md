# The count of a summed rate of a gauge histogram differed from Prometheus's

**How it showed.** `histogram_count(sum(rate(g[1m])))` had another value when the shards worked apart than when it was evaluated whole. A bucket of `g` had fallen, and its count had not.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Under `histogram_count`, Prometheus reads no buckets, and so finds a gauge's resets by its count alone. A piece that a shard evaluates has no such function above it, and sees the buckets too. The same held for `resets` under `absent` or `timestamp`.

**Fix.** The engine warns of each rate of a gauge. If a piece has that warning and the query has such a function, it is evaluated again, whole. Summaries already gave way on any warning. `resets` gives none, so a query that has it under such a function is never split.

**Test.** `TestTheRateOfAGaugeHistogramCountsAsInPrometheus` in `internal/query`.

**Cost.** Those queries are answered from raw samples on one server, and over a large fleet may be refused for their cost. Rates of counters are as before.
