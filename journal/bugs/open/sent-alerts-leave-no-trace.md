# An export and a remote read leave out another site's `ALERTS` in silence (open)

**How it showed.** Vouch had the alert `Busy`, and an edge sent its own `ALERTS{alertname="Busy",site="edge"}`. A query leaves that out, and warns. `vouch export`, of everything and with `--match ALERTS`, succeeded with none of its 11 samples, and remote read's certificate did not mention them. `ALERTS{__sent__=""}` has them. It takes no fault, and 46ae9285 has it too.

**Found by.** An independent test of the ways out.

**Cause.** `Selection.survey` in `internal/query` lists the sent series that the cluster's own hide only if `isOnlyOwn`, which excludes `ALERTS`. A selector of any name has no note at all. The fix for [an edge's results](../fixed/recording-rules/an-edges-results-left-no-trace.md) missed this.

**Fix.** None has been tried, for lack of time. These series should be given, or listed as gaps.

**Test.** `TestAWayOutHasSentAlertsOrSaysThatItLacksThem` in `internal/server/api/promapi` is expected to fail.
