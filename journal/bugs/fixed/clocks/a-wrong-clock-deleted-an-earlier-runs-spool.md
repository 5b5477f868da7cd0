# A wrong clock at boot deleted the spool of the run before

**How it showed.** A host rebooted during an outage with its clock 20 s off. The rightly dated scrapes from before the reboot were lost.

**Found by.** The outside review of 0.2.

**Cause.** On learning of the error, the collector deleted the whole spool.

**Fix.** It deletes only what this run has written.

**Test.** `TestDroppingThisRunsBatchesKeepsThoseOfTheRunBefore`.
