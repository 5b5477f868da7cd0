# A Prometheus that read back can count a series twice (open)

**How it showed.** A Prometheus with an external label pushed to Vouch and read from it. One series had all the labels of another, and one more. Its sum was 21 for 11, with no warning, and `rate` failed.

**Found by.** An independent test of what Vouch assumes of other programs.

**Cause.** A reply is sorted with the external labels. Prometheus takes those off, and merges the rest with its own series as if the order still held.

**Tried, and undone.** A request does not say which matchers are external, so Vouch guessed: the last ones, in order, if they follow the name or are in `--alerting-config`.
Each page of a stream was put in the order that it would have without them. Any other reply came without those labels, if they changed its order.

**A bug of the fix.** An independent test of the ways out found three reads that it broke:

- `{site="north"}` from a reader with no external labels got its series without `site`.
- Prometheus 3 writes `{"http.requests",job="shop"}` with the name first. So `job` passed for external, a sorted stream was unsorted, and a series counted twice.
- A stream broke where two pages divided at the extra label.

No guess can be right. `x` from a reader with the external label `site="a"` and `{"x",site="a"}` from one with none are the same bytes, and need opposite orders.

**Left to try.** The reader's URL could name its external labels. The order would then have to hold across pages.

**Test.** `TestAReadIsInOrderWithoutTheReadersExternalLabels` in `internal/server/api/promapi` is expected to fail. `TestAReadKeepsTheLabelsThatItSelectsBy` has its twin.
