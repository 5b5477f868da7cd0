# Federation, remote read and exports count a recorded name twice

**How it showed.** Vouch and a Prometheus had the same rule. A query left out that Prometheus's copy of the result. `/federate`, remote read and `vouch export` had both, so a sum of 50 became 100.

**Found by.** Independent tests of federation and of the guide to moving over.

**Cause.** These read through `recording/select.go`, which keeps copies on purpose, since an export has no warnings.

**Fix.** `recording/wayout.go` cuts from a possible copy the samples at which an instant selector on its name would leave it out, and ends it with a stale marker where a result begins. That holds for a selector that takes any name too, as an export's does.
`__sent__=""` still gives all that was sent.

**Cost.** A selector that takes any name makes one look-up for each recorded name, and reads the steps of those that were also sent a second time. That was not timed. A query warns that it has left a copy out, and these ways cannot.

**Test.** `TestNoWayOutHasACopyBesideItsRulesResult` in `internal/server/api/promapi`.
