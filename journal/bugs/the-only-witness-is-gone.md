# A rollback or a wrong clock can lose samples (open)

**How it showed.** A rollback of most volumes by under 2 s is not noticed by a server that returns after the others. A collector that starts alone with a wrong clock drops dated series.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. Receipts have no position or checksum, and only a replica that was back in time knows of so short a silence. A spool is dated by the wall clock.

**Fix.** None yet for these two.

**Test.** `TestRedatingMovesAllButWhatTargetsHaveDated` and `TestAServerThatReturnsLastSeesAShortRollback` are expected to fail.
