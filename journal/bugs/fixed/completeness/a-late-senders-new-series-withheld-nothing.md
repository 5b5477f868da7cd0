# A late sender's new series was named, and withheld nothing

**How it showed.** In the fault scenario `clocks`, a pusher is three minutes slow. For one interval a sum had its value of three minutes before, at `min_coverage=1`, though the pusher was named. Three of six runs failed so.

**Found by.** The fault suite, in [the last check of 0.6](../../../checks/last-check-of-0.6.md).

**Cause.** A new series takes the usual delay of its lane. This one began in the very push that taught the lane its delay, so it took none, and was overdue at once. The rest of its lane became live. An overdue series with one sample [counts against no group](../../../limits/one-sample-withholds-nothing.md).

**Fix.** When an absent lane is reviewed after news, its series that have no interval yet get the delay of those that have, but no more than their own. It is behind the gate `SharedDelays`.
Doing so for each batch would have missed a series in another piece of the same scrape.

**Cost.** One more pass over an absent lane's series at each review, which visits alike series once.

**Test.** `TestASeriesThatBeginsWhileItsSendersDelayIsLearnedIsAsLate` in `internal/roster`. Without the fix, it fails when the series begins in the push that teaches the delay.
