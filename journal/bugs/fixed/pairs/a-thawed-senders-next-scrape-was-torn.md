# A thawed sender's next scrape was torn

**How it showed.** A Prometheus that thaws scrapes at once, and then on its old schedule. A clean answer had some pieces of that early scrape. That was so for 3 of 1,500 pairs, and in 201 more for one replica alone.

**Found by.** `TestAFaultyPairIsWrongOnlyWhereOneOfItsReplicasIsAlone`.

**Cause.** The lane was complete for an interval after the scrape out of turn.

**Fix.** It waits at the old schedule's next turn until that would be overdue, and names nothing for it. One replica alone is now wrong in 8 of 300, mostly where the thaw was within a timer's jitter of a turn.

**Wrong guess.** Waiting until the next sample held the watermark too long in seven seeds of the simulation.

**Test.** The same.
