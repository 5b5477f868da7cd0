# A rank sketch that replicas agree on

> Current. Quantiles with a bound on the rank, on which replicas agree.

Some clients want a quantile whose error is bounded in rank, but the usual sketch for that gives each replica a different answer.
We keep a step's exact values, and thin them once, in sorted order and with no randomness.
That is the same on every replica and within 0.40% in rank, where a library's sketch gave 19 different answers in 20 merges.

## The problem

`error_kind=rank` was meant to be KLL. But replicas merge producers in different orders, backfill at different times and take
partials back, and must still give the same bits. KLL's result depends on its coins and on when its buffers fill.

## Options

27,000 values in 8 shards; the worst rank error over 20 trials, 9 quantiles and 3 distributions (lognormal; normal around zero;
normal with mean -18 and deviation 0.5). Bytes are for one step, in all shards.

| option | worst rank error | bytes | same on every replica? |
| --- | --- | --- | --- |
| a library's KLL, k=200 (an earlier experiment) | 0.88% | 4,684 merged | no: 19 different p99s in 20 merges |
| a compactor with no coin, run as partials arrive | not measured | | no: 18 or 19 different p99s in 20 orders |
| levels chosen by hash, which is a sample: 900 values | 5.2% | 8 a value | yes |
| the same, 10,000 values | 0.97% | 8 a value | yes |
| the bins that we have | 0.2%, 0.15% and **6.5%** | 417 to 12,811 | yes |
| every value | 0 | 184,000 to 208,000 | yes |
| **the compactor, once for each shard's cell** | **0.40%**, declared 0.47% | **6,400 to 7,000** | yes |

Hash-driven levels were our first idea. They keep a uniform sample, whose error falls only with the square root of its size; KLL
does better just because it looks at neighbours. Equal values would also share a fate, unless each carried its series' identity.

Bins do give a rank bound, from the counts in the bins around the answer, and a request gets it if that is all that is planned.
It is good for spread-out values and useless for a narrow band: we had to declare 13.9% for the third distribution.

## As built

This is **not textbook KLL**, and the code calls it `Ranks`. A cell holds the exact values. `Thin` is KLL's compactor applied once
to all of them, sorted: each run of neighbours becomes copies of its middle one. With no coin, the bound of 0.5% always holds, so
the certificate says confidence 1, and a request needs no `min_confidence` to get it. Coins would not have paid: by Hoeffding's
inequality, eight shards' random offsets are within 4.6 run lengths at 99%, and middles are within 4 for certain.

A reader thins each shard's cell before it merges them, and thinning twice changes nothing. So a shard can store the thinned cell
whenever it likes, unseen. It does after 5 minutes. A sample that comes later than that has the cell rebuilt from raw samples.

The prices: a producer ships all its values, about 8 bytes each, and the newest 5 minutes are 29 times the size of older ones.
Thinning a step of 27,000 values takes about 2 ms, once for each memo.

## Carrying the bound

The planner puts a sketch only under operators that keep order, so the answer lies between the answers for q-bound and q+bound.
Each value also has an interval. If its ends fall on both sides of a threshold, with or without `bool`, or it is next to NaN or
an infinity, there is no bound, and the answer is exact.
