# An episode in time that a restore may have lost does not page (a limit)

**How it showed.** Two firing steps were missed after a recovery, though their samples were there.

**Found by.** The recorder of clients' requests, on real processes.

**Cause.** Lost time may have had series and hosts that the roster has never seen, so every result that reads it was unknown.

**Fix.** In part. A result that is computed from one host's present values fires if that host is complete at the step: its scrape is there, and the result needs nothing else.
So does one from one host's windows, if all of that host's series began before the lost time, and it is not named for those windows.

**What failed.** At first only the host had to be older. In an independent test, "traffic dropped" then paged for one that had got a new job in the lost time, and for one that had come back from a removal. Going by each series was not enough, since catalogs have no pause under two minutes.
So the fix was taken back for windows over the first two minutes of lost time. See `TestASeriesThatBeganOrCameBackInLostTimePagesNobody`.

**What is left.** A host that began in the lost time looks just like one that began after it. So its windows may be short, and a total may lack a host, with nobody named. Deciding those would page for "traffic dropped" after every restore.

**Test.** `TestAStepInLostTimeIsDecidedIfItsSamplesAreThere` in `internal/ruler`. Its rules on all hosts and on a window do not page. `TestAWindowLaterInLostTimeIsDecidedIfItsSamplesAreThere` has a window that pages. `TestAWindowThatLostTimeMayHaveCutShortPagesNobody` has the hosts that must not page.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. That time is named as lost, and no ruler was running in it.
