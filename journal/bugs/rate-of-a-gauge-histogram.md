# The count of a summed rate of a gauge histogram can differ from Prometheus's (open)

**How it showed.** `histogram_count(sum(rate(g[1m])))` had another value when the shards worked apart than when it was evaluated whole. A bucket of `g` had fallen, and its count had not.

**Cause.** Under `histogram_count`, Prometheus reads no buckets, and so finds a gauge's resets by its count alone. A piece that a shard evaluates has no such function above it, and sees the buckets too.

**Fix.** None. Evaluating every such query whole would put the usual ones, on counters, beyond the budget of a large fleet. Telling a piece to read no buckets takes a change to the protocol between servers.

**Test.** `TestTheRateOfAGaugeHistogramCountsAsInPrometheus` in `internal/query`, which is expected to fail.
