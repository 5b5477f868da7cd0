# An episode in time that a restore may have lost does not page (open)

**How it showed.** Two firing steps were missed after a recovery, though their samples were there.

**Found by.** The recorder of clients' requests, on real processes.

**Cause.** Lost time may have had series and hosts that the roster has never seen, so every result that reads it was unknown.

**Fix.** In part. A result that is computed from one host's present values fires if that host is complete at the step: its scrape is there, and the result needs nothing else.

**What is left.** A host that began in the lost time looks just like one that began after it. So a window over that time may be short, and a total may lack a host, with nobody named. Deciding those would page for "traffic dropped" after every restore.

**Test.** `TestAStepInLostTimeIsDecidedIfItsSamplesAreThere` in `internal/ruler`. Its rule on a window is expected to fail.
