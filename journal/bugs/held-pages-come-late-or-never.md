# An episode in time that a restore may have lost does not page (open)

**How it showed.** Two firing steps were missed after a recovery, though their samples were there.

**Found by.** The recorder of clients' requests, on real processes.

**Cause.** Lost time may have had series and hosts that the roster has never seen, so every result that reads it was unknown.

**Fix.** In part. A result that is computed from one host's present values fires if that host is complete at the step: its scrape is there, and the result needs nothing else.
So does one from one host's windows, if that host began before the lost time and is not named for them.

**What is left.** A host that began in the lost time looks just like one that began after it. So its windows may be short, and a total may lack a host, with nobody named. Deciding those would page for "traffic dropped" after every restore.

**Test.** `TestAStepInLostTimeIsDecidedIfItsSamplesAreThere` in `internal/ruler`. Its rule on all hosts is expected to fail. `TestAWindowThatLostTimeMayHaveCutShortPagesNobody` has the hosts that must not page.
`TestTimeThatAnotherShardHasLostHoldsBackNoAlert` had wanted a whole host's window held back. Its lost time now covers that host's beginning.
