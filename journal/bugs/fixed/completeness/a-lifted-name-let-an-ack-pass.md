# A server that was behind named a host with an older newest sample than was acknowledged

**How it showed.** In seed 2800210 of the simulation, a host's two collectors disagreed on a series, and it was named for a few seconds. One server was then cut off from the log, with its lease still running. It named the host `through` 1:44, though the scrape of 1:49 had been acknowledged. No value was wrong.

**Found by.** The simulation, in [the last check of 0.6](../../../checks/last-check-of-0.6.md).

**Cause.** A named producer's acks wait for every server. Its name was lifted by a timer, at a position that the cut-off server never saw. That changed no sample, so it was no revision, and the next ack waited for nothing.

**Fix.** When a producer's verdict becomes empty, its acks wait for that position. It is behind the gate `LiftedNames`, since checkpoints keep the position.

**Cost.** None that shows: every server has nearly always published that position before the next batch comes.

**Test.** `TestAnAckWaitsForAServerThatStillNamesItsHost` in `tools/sim`.
