# A reload ended a server that was still joining

**How it showed.** It was found by reading. SIGHUP within the minute that a join may take ended the process, and systemd took that for a clean exit.

**Cause.** The signal was caught only after the join.

**Fix.** It is caught before.

**Test.** `TestAReloadDoesNotEndAServerThatIsStillJoining`.
