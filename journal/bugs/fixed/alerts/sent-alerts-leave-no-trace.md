# An export and a remote read left out another site's `ALERTS` in silence

**How it showed.** Vouch had the alert `Busy`, and an edge sent its own `ALERTS{alertname="Busy",site="edge"}`. A query of `ALERTS` leaves that out, and warns. `vouch export` succeeded with none of its 11 samples, and remote read's certificate did not mention them.

**Found by.** An independent test of the ways out.

**Cause.** `Selection.survey` listed what the cluster's own series hide only for the `vouch_` names. A selector by a pattern, or of any name, had no warning even in a query.

**Fix.** Such a query warns, and so `/federate` is not clean. Remote read fails its check `complete`, and an export says so.

**A bug of the fix.** At first each such series was a gap, since Vouch's own begin only when its rule is loaded. An independent test of the guide found that a plain `vouch export` then failed after step 5, where the last release succeeded.
They now count as copies: the export says that they are left out and how to get them, and succeeds.

**Test.** `TestAWayOutHasSentAlertsOrSaysThatItLacksThem` in `internal/server/api/promapi`.
