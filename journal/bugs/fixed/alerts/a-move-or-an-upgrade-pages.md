# An upgrade paged for every host of an Operator's pair

**How it showed.** New gateways dropped `prometheus_replica`. `up == 0` then fired for all healthy hosts, and their sum was refused for 5 to 15 minutes.

**Found by.** Independent tests on real processes.

**Cause.** Nothing ended the series that had the label, since their sender knew of no change.

**Fix.** A silent series of the anonymous lane ends where a replica has gone on with it, if that replica is named by the value of the one label that is gone. That also covers a change of `--replica-label`.

**Test.** `TestAPairWhoseLabelGatewaysBeginToDropLeavesNoSeriesBehind`.
