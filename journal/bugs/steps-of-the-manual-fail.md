# Some steps of the manual and the chart fail (open)

**How it showed.** `servers.affinity` replaces the chart's, and added servers get `--restore`. The examples for renewal and the backup's port can fail. `vouch check` overlooks a local Alertmanager and targets with no Content-Type.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Each is a slip of its own, in a combination that no test ran.

**Fix.** None yet.

**Test.** None yet.
