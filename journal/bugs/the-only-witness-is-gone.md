# A rollback or a wrong clock can lose samples (open)

**How it showed.** A rollback of most volumes by under 2 s is not noticed. A collector that starts alone with a wrong clock drops dated series.
**How it showed.** A rollback of most volumes by under 2 s is not noticed by a server that returns after the others. The chart's spool goes with its pod. A collector that starts alone with a wrong clock drops dated series.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Receipts have no position or checksum. The chart's default volume does not last. A spool is dated by the wall clock.

**Fix.** None yet.

**Test.** None yet.
