# A pair was named though one replica was healthy

**How it showed.** One replica at a time was paused, killed or cut off, and a series of the target was replaced every 37 s. Of 300 generated pairs, 70 were named. On real processes a pause also made a node's gauges a `conflict`.

**Found by.** A tester, and then `TestAPairWithOneHealthyReplicaNamesNobody`.

**Cause.** There were six, each with its fix:

- A silent standby seemed to go on with a series that the owner had ended. A dispute now takes a value of it.
- A standby that had seen a series first, and once, lacked it until the owner had it. That time is no longer judged.
- A new series in a thawed sender's first piece passed for a dated one. It no longer does after a missed turn.
- An owner that was back went before the standby's scrape in its hole. It now waits for that.
- A thawed owner's scrape stood for the standby's turn, though it left a hole. The standby's now goes first.
- A scrape out of turn casts doubt on its lane, in which an untyped series' fall is named. A sure counter that has risen now clears it.

**Left.** About 3 in 100 are [still named for a moment](../../open/a-series-replaced-at-a-failover-is-named.md).

**Test.** That one, and `TestTheFallOfAGaugeInAThawedReplicaIsNoConflict`.
