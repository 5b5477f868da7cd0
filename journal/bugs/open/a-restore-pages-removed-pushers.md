# After a restore, pushed hosts that were removed since the backup page as dead (open)

**How it showed.** `up == 0` pages for each of them until it is retired.

**Found by.** A tester of the operator's tools.

**Cause.** Their stale markers were acknowledged, and are lost. A collector [signs off again](../fixed/alerts/a-restore-loses-a-removal.md), but a Prometheus does not.

**Fix.** None. A host that died in the same disaster leaves the same backup and the same silence, and its `up` is promised to be 0 after 30 s.
One alert that lists them all would have to be a page too, and would take a dead host's page from the team that it is routed to.

**Test.** `TestAPushedHostWhoseRemovalARestoreHasLostPagesNobody` in `internal/ruler`, which is expected to fail.
