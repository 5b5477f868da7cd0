# A reload ended a server that was still joining

**How it showed.** It was found by reading. SIGHUP within the minute that a join may take ended the process, and systemd took that for a clean exit.

**Found by.** The outside review of 0.2.

**Cause.** The signal was caught only after the join.

**Fix.** It is caught before.

**Test.** `TestAReloadDoesNotEndAServerThatIsStillJoining`.
