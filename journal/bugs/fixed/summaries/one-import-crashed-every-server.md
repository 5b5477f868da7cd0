# One import crashed every server, or ended the wrong series

**How it showed.** Old history had a series that stopped without a stale marker. At the next whole minute all servers panicked, or a healthy series got a marker.

**Found by.** An independent test of an aged cluster.

**Cause.** `tidy` reviewed the lane, which queued a marker by column. It then forgot that series and renumbered the rest, but not the queue.

**Fix.** `tidy` stores queued markers before it forgets anything, and `Lane.Renumber` renumbers any that forgetting itself brings up.

**Test.** `TestASeriesThatLapsesAsItIsForgottenGetsItsOwnMarker`.

**Cost.** None.
