# Federation, remote read and exports count a recorded name twice (open)

**How it showed.** Vouch and a Prometheus had the same rule. A query left out that Prometheus's copy of the result. `/federate`, remote read and `vouch export` had both, so a sum of 50 became 100.

**Found by.** Independent tests of federation and of the guide to moving over.

**Cause.** These read through `recording/select.go`, which keeps copies on purpose, since an export has no warnings.

**Fix.** None has been tried. Each way out should have a query's view of recorded names.

**Test.** `TestNoWayOutHasACopyBesideItsRulesResult` in `internal/server/api/promapi` is expected to fail. An export reads as remote read does.
