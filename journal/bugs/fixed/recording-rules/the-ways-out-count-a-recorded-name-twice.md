# Federation, remote read and exports count a recorded name twice

**How it showed.** Vouch and a Prometheus had the same rule. A query left out that Prometheus's copy of the result. `/federate`, remote read and `vouch export` had both, so a sum of 50 became 100.

**Found by.** Independent tests of federation and of the guide to moving over.

**Cause.** These read through `recording/select.go`, which keeps copies on purpose, since an export has no warnings.

**Fix.** `recording/wayout.go` cuts from a possible copy the samples at which an instant selector on its name would leave it out, and ends it with a stale marker where a result begins. For a selector that takes any name it [lost samples](an-edges-results-left-no-trace.md), so that part is [open again](any-name-has-a-copy-too.md).
`__sent__=""` still gives all that was sent.

**Cost.** It was not timed.

**Test.** `TestNoWayOutHasACopyBesideItsRulesResult` in `internal/server/api/promapi`.
