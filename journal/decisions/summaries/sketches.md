# Quantile sketches

> Current. Quantiles with a bound on the value.

A quantile over a fleet needs either every value or a sketch, and ours must have a bound that always holds and be the same on every replica.
We count values in bins of our own, whose edges are 1.1% apart and the same on every processor.
The worst error is 0.541%, where a library's sketch that promises 1% just exceeded it.

## The problem

`quantile` over a fleet needs every value or a sketch. Ours must give a bound that always holds, the same bytes on every replica in
any merge order, and a way to take one producer's part out again.

## Options

From an experiment before this code: 5,000 producers with 1-10 values each.

| sketch | bytes for 1 / 10 / all values | ns per add / merge | worst error | verdict |
| --- | --- | --- | --- | --- |
| DataDog's sketches-go, 1% | 4 / 14 / 941 | 24 / 100-170 | just over 1% at bin edges | rejects NaN and infinities; its `math.Log` differs between CPUs |
| KLL, k=200 | 16 / 120 / 4,684 | 71 / 2,060 | rank 0.88%, p99 value up to 392x | 20 identical merges gave 19 different p99s; cannot subtract |
| native histogram, schema 6 | 25 / 89 / 2,215 | - / 424 | 5.7% through `histogram_quantile` | not PromQL's `quantile` |
| **own bins of base 2^(1/64)** | 5 / 25 / 1,712 | 6 / 61 | 0.541% | chosen |

Base 2^(1/32) gives 1.08%, which misses the default `max_error` of 1%. Three more findings of that experiment shaped the code:

- **Interpolate as PromQL does.** Reading one rank missed 1% for the p99 of 98% of ten-value groups. We look up both neighbours.
- **Return an interval.** The median of {-100, 101} is 0.5, so no relative bound survives mixed signs. `Quantile` applies PromQL's
  formula to the bins' edges, and the caller derives the error of each answer.
- **Never collapse bins.** With a cap of 2,048, one outlier moved a median from 0.001 to 29.7 without an error.

## As built

A bin comes from the float's exponent, a table on its top seven fraction bits, and one comparison. The edges are products of square
roots, which IEEE 754 fixes to the bit. NaN, both infinities and both zeros have bins of their own, in PromQL's sorting order, and
so are answered exactly.

Bins are a sorted sparse table. A dense array would add faster, but there are about 268,000 possible bins, so a few hostile bytes
naming two distant ones could claim 2 MB. A test holds `Merge` to 200 bytes of memory for each byte of input. A merge inserts all
its new bins in one pass, so it is never quadratic.

Measured with `go test -bench Quantile ./internal/promql/summary` on a shared Xeon VM (single runs, rough), for 4,096 lognormal values:

| ns | Add | Merge of 4 values (14 bytes) | Quantile(0.99) |
| --- | --- | --- | --- |
| plain binary search | 64 | 321 | 1,178 |
| **binary search without branches** | 32 | 270 | 1,175 |

That is about five times the cost of that experiment's prototype, on different data. We accept it: 5,000 such partials merge in 1.4 ms.

## How it is checked

On 64,000 fuzzed sets of values, at six ranks each, Prometheus's answer lay in the interval every time, with NaN, infinities and
ranks outside [0, 1] among them. Another test checks both sides of every edge in seven octaves, from subnormal to the largest.
Two million fuzzed inputs to the decoder gave no panic, and none that it refused changed the state.

## Limits

A group of one ordinary value still gets a bin's interval, not the value. Subnormal estimates can be off by more than 0.542%,
though their interval holds. A series has one producer, so `count` is an exact sum. For the other sketches, see
[rank-sketch.md](rank-sketch.md) and [distinct-counts.md](distinct-counts.md).
