
## Expired steps were counted twice after a range grew

Old cells are packed sixteen to a block, so the oldest block keeps steps that have expired. A late sample unpacked
them into ordinary cells, and a longer declared range then backfilled on top. Found by the test written with the
packing (`TestOldStepsFollowLateSamplesAndLongerRanges`); the wrong code was on main for two minutes. Unpacking now
drops expired steps.

## A tie in `topk`, beside a withheld group

The black-box checker called one of 1,000 answers wrong. Two hosts tied for last place, and summaries met series in another order
than its engine. Ties now fall in the order of hosts' numbers; [learning.md](learning.md) says what that does not cover.

## An absent host did not count against groups that it bore on from afar

In `sum by (instance) (x / scalar(sum(y)))`, or a join `on (depot)` under an aggregation, an absent host changes other hosts'
results, and those were shown even at `min_coverage=1`. A shortcut for joins within a producer dropped every group pattern that
said less than another of the same host. Found by a random test that strict answers are final. The shortcut now applies only to such joins.

## A cut forgot what it had withheld

Coverage read a producer's newest catalog, not the one at the cut, so a late stale marker changed an old answer. Seen in 1 of
1,720 answers recomputed under writes. The roster now keeps editions of catalogs; `TestACutWithholdsWhatItDidWhenItWasTaken` fails without them.

## The two sources added histograms differently

Summaries added them exactly, and the exact path left them to Prometheus, so `resets(sum(rate(h[1m]))[75s:15s])` gave 3 and 2.
Found by random expressions. Both now use one accumulator. Histograms of different schemas are still rounded once for each schema.

## Overflow in `avg` of histograms, and in `stdvar`

The mean of histograms whose sum overflows was infinite (found by Prometheus's suite), and a variance that overflows had another sign than
Prometheus's (found by random expressions). Both now go to the exact path.

## Summaries lost or invented the engine's remarks

Found by Prometheus's suite. An error or warning that needs no data, such as that of `histogram_quantile(NaN, nothing)`, vanished because no
producer evaluated the part: the planner now tries each part on no series. Warnings lacked their positions, and one on counter resets was missing: such
queries now go to the exact path. And `rate` of a native histogram drew "might not be a counter", which is for floats.

## Smaller faults in the query path

- A query that failed in the engine after its summaries were read had no cut or watermark in its certificate (random expressions).
- `{__name__=~"up"}` was withheld, though it selects only `up` (a table test).
- `Inf ^ x` is printed as `+Inf ^ x`, which a collector read as `+(Inf ^ x)`; its partials matched nothing, and were repaired (random plans over the wire).
- A slice that left the plan and came back in the middle of a refresh told the memo that nothing had changed (found by reading).
