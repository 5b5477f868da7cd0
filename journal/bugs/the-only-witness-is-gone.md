# A wrong clock can lose samples (open)

**How it showed.** A collector that starts alone with a wrong clock drops dated series.

**Found by.** A review of what the documents and tests admit.

**Cause,** as read from the code. A spool is dated by the wall clock.

**Fix.** None yet.

**Test.** `TestRedatingMovesAllButWhatTargetsHaveDated` is expected to fail.
