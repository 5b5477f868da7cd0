# An acknowledged set was unseen on other servers, or not yet planned

**How it showed.** Straight after a PUT, another server gave a 404 for the set, and the old version with `backfilling: false`. For a set with a recorded name, so did the same server, since the real backfill began a second later.

**Found by.** The outside review of 0.2.

**Cause.** No lease covers the plan's log, and its routes showed whatever the server had applied. The expansions of recorded names were planned only by the ruler's upkeep.

**Fix.** Those routes first pass a record through the plan's log. A PUT plans the expansions before it answers, and gives that version.

**Test.** `TestAConfirmedNodeHasWhatAnotherHasAcknowledged` and `TestADashboardOnRecordedNamesIsPlannedBeforeItsSetIsAcknowledged`.

**Cost.** Each takes a round trip through a log. A server that is cut off no longer shows its plan, and a PUT needs the alerts' log too.
