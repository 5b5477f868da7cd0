# Exact sums

> Current. Sums that do not depend on order.

Sums of floats depend on their order, so replicas would disagree, and one host's share could not be taken out again.
We keep each sum as a 256-bit integer, which grows for the rare terms that do not fit, and round only once.
An addition takes 6 ns and the sum 40 bytes, while Prometheus's method gave 164 different results in 200 orders of terms that nearly cancel.

## The problem

Replicas merge partials in different orders, and a repair replaces one producer's part of a sum. With floats both change the
answer. In an experiment before this code, 200 orders of the same 100,000 terms gave (distinct results / worst error in ulps):

| terms | naive | Kahan, as in Prometheus | Kahan per producer, then again | exact |
| --- | --- | --- | --- | --- |
| rates | 125 / 950 | 1 / 0 | 1 / 0 | 1 / 0 |
| mixed signs | 133 / 377 | 1 / 0 | 2 / 1 | 1 / 0 |
| near-total cancellation | 200 / 5e19 | 164 / 6e5 | 200 / 5e17 | 1 / 0 |

Kahan is right nearly always, which is not enough to certify, and it cannot subtract without a trace.

## Options

The first three rows are from that experiment.

| accumulator | ns per add | why not, or why |
| --- | --- | --- |
| `big.Float` | 80-110 | slow; `math/big` is our test oracle instead |
| Shewchuk's expansions | 3-37 | the cost depends on the data |
| Neal's superaccumulator | 4-6 | 544 bytes for each group and step; its rounding through `math/big` took 1 us |
| **a 256-bit window and a spill** | 6 | 40 bytes, and rounds in 15 ns |

The window is a fixed-point integer that takes terms from 2^-128 to below 2^64, so any float between about 3e-23 and 1.8e19. Its
top word only absorbs carries, so adding needs no overflow check. Other terms go to a heap integer that grows to fit them. NaN and
the infinities are counted beside it, so they can be retracted too. A whole `State` is 88 bytes.

The encoding is the sign, an exponent of 256 and the bytes between the zeros. It does not show whether a term spilled, so it is canonical.

## Measurements

`go test -bench . ./internal/promql/summary` on a shared Xeon VM, single runs of 200 ms, so rough. Partials hold four lognormal values.

| ns | Add | Merge, with decoding | AppendTo | read | encoded bytes |
| --- | --- | --- | --- | --- | --- |
| Sum, first version | 7.4 | 53 | 62 | 47 | 12 |
| **Sum** | 6.2 | 33 | 27 | 15 | 12 |
| Sum near 1e30 (spilled) | 14 | 236, 4 allocations | 38 | 26 | 12 |
| Moments | 32 | 108 | 47 | 843 | 29 |
| Max | 3.5 | 18 | 8 | 2 | 11 |
| histogram of 30 buckets | 708 | 1,388 | not measured | 1,055 | 371 |

Two changes separate the first two rows. The `number` struct went from 40 bytes to 32, the most that the compiler keeps in
registers; and decoding copies bytes into the window instead of shifting them in one by one.

## What followed from exactness

- `avg` divides the exact sum and rounds once, so it is right when the sum overflows.
- Variance is (nΣx² - (Σx)²)/n², the formula that textbooks warn against. It is safe here because nothing is rounded before the
  subtraction. Squares are kept whole, subnormal and huge ones too, so it never has to give up. Only this read uses `math/big`.
- A histogram is a sparse table of such sums for each layout (schema, and zero threshold or custom bounds). Layouts are rounded and
  combined by Prometheus's own `Add` only on reading, since lowering a schema cannot be retracted. A sum over several layouts is
  therefore the same in any order, but is rounded more than once.

## Wrong guesses

- **"A sum of only -0 is -0 in Prometheus."** It is +0: the engine ends by adding its Kahan compensation, which is +0. A test asks
  the engine. So we need no counter of negative zeros.
- **"Prometheus's histogram sum is the same in any order, up to rounding."** Not when a wider zero bucket cuts into other series'
  buckets. Of 2,027 random groups with such thresholds mixed in, 182 changed their answer when shuffled, and our first version
  differed from the engine in 181. `HistogramSum` now declines wherever that can happen, and the query goes to the engine.

## How it is checked

Sums, means and variances equal `big.Rat`'s bit for bit on 38,000 fuzzed sets aimed at ties, subnormals, overflow and the window's
edges. We also broke the rounding on purpose in three ways. One survived, dropping the division's remainder, which matters only
for counts of many millions; it now has a test of its own.

## Limits

Merging a spilled sum or a NaN allocates. `Retract` trusts that its bytes were merged before: it checks the counts, but cannot check a sum.
