# A pair hid a counter after a reset

**How it showed.** Both replicas saw a reset. When the leader failed within minutes, the standby's scrapes stayed out of answers for over a minute, and the gap was named. A replica that had just joined met the same.

**Found by.** An independent test of recorded histories.

**Cause.** `joins` refused every seam if the old lane had lately fallen, since the new one might yet have that reset ahead.

**Fix.** `joinsAfterReset` counts both lanes' falls in the last burst of resets, and allows a seam that does not fall once the new lane has had as many. A lane that began after the reset must have been as low as the old one. One that begins after the reset and above the leader's last value is still withheld, and named.

**Test.** `TestAFailoverAfterResetsFakesNoneAndHidesNothingThatIsInOrder`, with one or two resets, and `TestAReplicaThatJoinsAfterAResetCanTakeOver`.

**Cost.** Such a seam reads a few more minutes of both lanes.
