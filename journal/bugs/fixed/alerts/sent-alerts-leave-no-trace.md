# An export and a remote read left out another site's `ALERTS` in silence

**How it showed.** Vouch had the alert `Busy`, and an edge sent its own `ALERTS{alertname="Busy",site="edge"}`. A query of `ALERTS` leaves that out, and warns. `vouch export` succeeded with none of its 11 samples, and remote read's certificate did not mention them.

**Found by.** An independent test of the ways out.

**Cause.** `Selection.survey` listed what the cluster's own series hide only for the `vouch_` names. A selector by a pattern, or of any name, had no warning even in a query.

**Fix.** Such a query warns, and so `/federate` is not clean. Remote read and the gaps list each series that is left out, with its times.

**Cost.** An export that takes in a Prometheus's `ALERTS` of an alert that Vouch has too needs `--allow-gaps`. They cannot be called sure copies, since Vouch's own begin only when its rule is loaded.

**Test.** `TestAWayOutHasSentAlertsOrSaysThatItLacksThem` in `internal/server/api/promapi`.
