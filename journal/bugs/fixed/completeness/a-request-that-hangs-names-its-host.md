# A healthy host was named for some seconds if its request hung in a server that had crashed

**How it showed.** Seed 14100147 of `TestAnUntidyFleet`, one of about 5,000. A server crashed while it had a collector's batch, whose seal was 4 s old. The collector got its verdict 9.7 s after it had sent that, and was named as absent before then.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** A collector is overdue 10 s after its seal, and sends its next batch only once it has a verdict or has given up. A batch that was cut between two boundaries was sealed only up to the earlier one, which used up as much as half of those 10 s.
That is so after a slow scrape, and for the first scrape of a stream that was idle.

**Fix.** Such a batch is sealed up to when it is cut. The oracle and the simulation's timing are as they were.
There a sender waits 8 s for a verdict and up to 2 s more, which can still be just too long. A real collector does not: it also asks the next server after 1 to 3 s of silence, as `TestTwoFrozenServersMakeNobodyOverdue` shows.

**Test.** `TestAHostWhoseRequestHangsInACrashedServerIsNotNamed` in `tools/sim`, and `TestAHangingScrapeHoldsBackOnlyItsOwnSeal` in `internal/collector/stream`. That now demands a seal under a second old, where it demanded that of the last boundary.

**Cost.** None.
