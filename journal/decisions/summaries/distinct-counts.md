# Distinct counts

> Current. Counting label values, exactly or by sketch.

Counting the values of a label exactly takes a row for every value at every step.
A client that accepts a small risk gets exact counts up to 4,096, and beyond that a HyperLogLog with 16 times the usual registers.
That size is needed for all 240 points of a graph to be within 1%, and the worst error that we saw was 0.49%.

## The problem

`count(count by (l) (x))` is exact from summaries, with a row and a label set for every value of `l` at every step. A client that
sets `min_confidence` below 1 may have a HyperLogLog instead, but still gets the default `max_error` of 1%, and the certificate
speaks of *every* value in the answer.

## Decisions

**2^18 registers, not the usual 2^14.** A bound at 99% for each value is missed somewhere in most graphs of 240 points. So we declare
4.8 standard errors, 0.975%, give each estimated value a risk of 2 in a million, and add up the risks: ten series of 240 points
have confidence 0.995. An interval that followed the request's confidence would be narrower, but memos could not share it.
The risk is the normal approximation's. No test of ours is long enough to observe it.

**The hashes themselves, up to 4,096.** Among 50 items, one shared register is already 2%, which no normal approximation covers.
Small counts are therefore exact, say so, and can be retracted. The change of form depends only on the set, so order cannot show.
Beyond it, a late sample that changes which series are present has the cell rebuilt.

**Ertl's estimator.** It needs no table of biases and no logarithm, whose last bit differs between CPUs.

| items | trials | root mean square error | worst | bytes |
| --- | --- | --- | --- | --- |
| 4,096 | 1,000 | 0 | 0 | 36,376 |
| 4,097 | 1,000 | 0.139% | 0.44% | 7,863 |
| 20,000 | 1,000 | 0.139% | 0.49% | 33,512 |
| 200,000 | 300 | 0.151% | 0.46% | 146,613 |
| 2,000,000 | 30 | 0.217% | 0.47% | 262,008 |

Theory gives 0.203% for large counts. An exact row takes 11 bytes at each step, and its labels are kept once.

## Limits

Only `count` over `count` or `group`, both with `by`, under operators that keep order. A threshold within the interval means exact.
A threshold outside it is decided, and the answer's confidence is below 1 even if it is empty. A shard with over 4,096 items
needs 256 kB to merge each group, and at 262 kB a step an hour of 15 s steps nearly fills a slice's budget.
