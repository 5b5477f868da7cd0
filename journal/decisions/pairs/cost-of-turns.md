# What one sender a turn costs at admission

> Current. Two passes that each piece of a pair's backlog paid for, and what is dearer than under the old rule.

[A later entry](a-fleet-of-pairs.md) has what these benchmarks missed, and newer figures.

## The problem

Once [one sender a turn](turns.md) was merged, `TestAPieceCostsNothingForItsProducersOtherSeries/backlog/senders=2` failed. One more piece took 33,382 statements, and the limit is 16,000.
Its list of blocks showed only `slices`, and suggested a sort. The difference of two CPU profiles, for 400 pieces and for 50, showed two passes and no sort.

| | of the extra time | what it does now |
| --- | --- | --- |
| `Hold` asked of each target whether all its series are delayed | 67% | it asks only if the target's hold is below a seal |
| an ending that waits had its lane's whole claim built, for one up's failures | 10% | it reads the failures alone |

Together they bring a piece to about 2,600 statements. Neither was run alone. Both give the same results as before.
To remember whether a target is delayed was not tried: a marker or a review changes that, so it would need a count in the lane.
With churn at only one replica, either one, or at neither, a profile shows no time in `Hold`.

## The benchmarks

`BenchmarkAdmit*`, in ns for each sample. The three commits ran alternately, three times, with 20 rounds each or one upset. All runs are given, best first.
The machine was overloaded. One sender's rows differ by up to a half with the same allocations, so **only a larger difference, or one in allocations, means much.**

| | the old rule, `c15b754c` | turns, `f818b404` | after the repairs, `56044e44` |
| --- | --- | --- | --- |
| one sender, whole scrapes | 81, 114, 114 | 84, 89, 104 | 105, 122, 134 |
| a pair | 286, 343, 372 | 124, 140, 186 | 140, 155, 210 |
| one sender, in 50 pieces | 141, 154, 218 | 155, 181, 217 | 146, 199, 215 |
| a pair | 443, 457, 504 | 224, 276, 290 | 228, 241, 307 |
| one sender, 4,500 series in 50 pieces | 55, 80, 89 | 93, 109, 117 | 66, 87, 97 |
| a pair | 167, 185, 196 | 117, 120, 124 | 81, 96, 123 |
| one sender, overdue | 297, 352, 360 | 372, 393, 690 | 374, 444, 484 |
| a pair | 900, 1,006, 1,016 | 906, 1,008, 1,030 | 1,118, 1,119, 1,412 |
| one sender, each scrape retried | 232, 353, 386 | 212, 281, 294 | 280, 293, 373 |
| a pair | 456, 550, 587 | 369, 403, 414 | 353, 385, 448 |
| one sender, each of 50 pieces retried | 666, 712, 833 | 896, 1,011, 1,323 | 818, 877, 1,165 |
| a pair | 1,000, 1,089, 1,464 | 2,329, 2,733, 2,791 | 2,189, 2,643, 2,715 |
| the minute after a failover | 4,521, 4,585, 6,578 | 4,488, 5,744, 7,320 | 7,200, 7,490, 7,872 |
| the minute after both have stalled | 9,790, 10,792, 11,228 | 10,766, 11,872, 16,329 | 19,376, 20,787, 21,025 |

Allocations do not depend on the load. One sender's are the same at all three commits. A pair's, in thousands for each round or upset:

| | the old rule | turns | after the repairs |
| --- | --- | --- | --- |
| punctual | 37 | 37 | 37 |
| overdue | 112 | 56 | 63 |
| each of 50 pieces retried | 9 | 500 | 504 |
| a failover | 1,223 | 1,403 | 1,927 |
| both have stalled | 7,423 | 4,681 | 8,460 |

## What the repairs cost a punctual pair

These are shares of a profile, for whole scrapes and for pieces. `holdForDated` takes 1.5% and 0.4%, the ledgers about 1% and 0.1%, and `nameFirstGaps` 0.8% and 0.7%. The audit and `nameTroubledSeams` do not show.
Two of them pass over a target's series, and both stay:

- `holdForDated` reads one flag of each series at each `Settle`. To spare that, every place that dates a series would have to tell its target, and one that did not would give a wrong answer.
- `nameFirstGaps` makes its pass at each verdict, but only in an owner's first five minutes.

## What is dearer, and not mended

- **After both have stalled, a sample costs nearly twice what it did,** under the old rule or before the repairs. In one profile of each, the reads of `fitsAll` have gone from 0.9 s to 2.4 s, and the verdicts from 0.5 s to 1.5 s. Which repair did that is not known.
- **A failover costs about 1.6 times what it did under the old rule.** Half of it is in `Settle`.
- **A pair whose every piece is retried costs 2.4 times as much.** That came with the rule. A retry ends the gathering of its scrape, so the pieces are hidden, and then read and copied.
- An overdue pair costs about a tenth more than before the repairs. `nameFirstGaps` has 5% there, and the audit 3%.
- Endings that wait are still decided again at each piece. That grows with their number, and not with the producer's series.

## The test sees only a part

It counts the statements of `internal/storage`, `promql/shape`, `slices` and `maps`. The roster has since moved out of `internal/storage`, so a plain loop there is not counted. These two passes showed only since they used `slices`.
