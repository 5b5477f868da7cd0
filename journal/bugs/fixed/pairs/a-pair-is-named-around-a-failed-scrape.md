# A pair is named around one replica's failed scrape

**How it showed.** Twice in recorded runs, answers named a pair's host though they had every scrape. Once, [a leader's marker had outlasted a backlog](../../open/a-leaders-marker-outlasts-a-backlog.md). This is the other case.

**Found by.** An independent test of recorded histories.

**Cause.** We played 1,058 worlds in which neither replica is over 2 s late, and the two have every scrape between them. Eight named the host. In each, the leader's scrape fails within a second of the standby's first good one after a failure of its own, and arrives before it.
Both replicas then seem to have ended the series. The standby's value can still be published, but the time until the next one stays named. We do not know that the recorded run had this cause.

**Not fixed.** As in the first case, an ending would have to be taken back. That was not tried.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). A failed scrape waits for the other replica's, and its markers are not published if that one takes the turn.

**Test.** `TestAPairIsNotNamedIfOneReplicaFailsJustAsTheOtherRecovers`.
