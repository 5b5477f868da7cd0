# A replayed piece can end a series before its next scrape (open)

**How it showed.** In seed 2700014 of the simulation, a host's clock had been stepped by minutes both ways, and a pusher replayed some of its old samples. A series that came every 15 s got a stale marker 5 s after its replayed value, and 10 s before the scrape that lacked it.

**Found by.** The simulation, in [the last check of 0.6](../../checks/last-check-of-0.6.md).

**Cause.** The marker is an ending that the pusher's lane finds, and `decideEnding` publishes it in the record that shows the value. The ledger has all of that time as named, so it changes no clean answer. Why the lane ends the series there was not traced.
The series had an older value within the lookback, so [the oracle's rule for such markers](../../checks/seven-failures.md) does not cover it.

**Test.** `TestAReplayedPieceEndsNoSeriesEarly` in `tools/sim`, which is expected to fail.
