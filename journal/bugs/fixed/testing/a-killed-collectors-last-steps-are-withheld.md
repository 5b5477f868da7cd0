# The simulation wanted a step shown that a killed collector had never sealed

**How it showed.** Seed 13100425 of `TestAnUntidyFleet`, one of about 10,000. Both servers crashed, and a collector was killed half a minute later, before it had reached them again. A step for which its samples were saved was withheld.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** The oracle was wrong. The collector's last seal that was saved is of 35 s. Its next run sent the samples of 39 s and 54 s from the spool, which has no seals, and the query came before that run's first seal.
So nothing yet said that the host was complete at 45 s. The oracle knows that rule, but took the last seal to be at most 10 s older than the kill.

**Fix.** A lost collector's silence begins 10 s after its last saved seal, if that is earlier. The system is unchanged.

**Test.** That seed, in `TestSeedsOfAFleetThatOnceFailed` in `tools/sim`.
