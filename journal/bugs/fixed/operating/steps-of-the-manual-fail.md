# Some steps of the manual and the chart fail

**How it showed.** `servers.affinity` replaced the chart's, and added servers got `--restore`. The examples for renewal and the backup's port could fail. Nothing told of a local Alertmanager, or of targets with no Content-Type.

**Found by.** An independent test of the manual.

**Cause.** Each was a slip of its own, in a combination that no test ran.

**Fix.** The chart adds its term to the user's, and gives `--restore` only to founders. A renewal of all hosts or all gateways succeeds if there are none. The backup's example has another port. `vouch check` reports an Alertmanager on loopback, and the guide names `fallback_scrape_protocol`.

**Test.** `TestValuesReachThePodsThatTheyAreFor`, `TestAnAlertmanagerOnLoopbackIsReported`, `TestOnlyAMistakenPatternFailsARenewal`.
