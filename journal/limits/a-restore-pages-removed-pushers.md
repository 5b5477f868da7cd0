# After a restore, pushed hosts that were removed since the backup page as dead (a limit)

**How it showed.** `up == 0` pages for each of them until it is retired.

**Found by.** A tester of the operator's tools.

**Cause.** Their stale markers were acknowledged, and are lost. A collector [signs off again](../bugs/fixed/alerts/a-restore-loses-a-removal.md), but a Prometheus does not.

**Fix.** None. A host that died in the same disaster leaves the same backup and the same silence, and its `up` is promised to be 0 after 30 s.
One alert that lists them all would have to be a page too, and would take a dead host's page from the team that it is routed to.

**Test.** `TestAPushedHostWhoseRemovalARestoreHasLostPagesAsDead` in `internal/ruler`, which pins the limit.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The markers were lost with the cluster, and a dead host leaves the same silence.
