# Three fixes could be taken out without a test failing

**How it showed.** Forty fixes, mostly of lost data, wrong answers and lost pages, were taken out one at a time, and the tests that their entries name were run.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The test of [a suspended server's lease](../storage/suspended-server-outstayed-lease.md) passed by a later fix, the wait for an echo, which format 4 lacks. That of [remote read](../completeness/remote-read-lacked-acknowledged-samples.md) showed what the store does for such a read, but not that the read asks for it.
That of [a failure after a lost folder](../completeness/lost-folder-made-a-failure-clean.md) passed by the marker that shards have since come to write.

**Fix.** The first now runs in format 4 too. The second has a test in `query` as well, and the third one in which no marker is written. A test in `docs` fails if a page or an entry here names a test that does not exist.

**Test.** `TestANodeThatWasSuspendedNeedsANewTick`, `TestAReadWithoutAWatermarkAsksForTheTimelySamplesToo`, `TestASeriesOfAnotherJobFailsWithATargetThatItsCollectorNoLongerKnows` and `TestEveryTestThatIsNamedExists`.
