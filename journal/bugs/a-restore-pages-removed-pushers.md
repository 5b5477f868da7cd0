# After a restore, pushed hosts that were removed since the backup page as dead (open)

**How it showed.** `up == 0` pages for each of them until it is retired.

**Found by.** A tester of the operator's tools.

**Cause.** Their stale markers were acknowledged, and are lost. A collector [signs off again](a-restore-loses-a-removal.md), but a Prometheus does not.

**Fix.** None yet. Excusing all that have not been heard since the restore would excuse those that died in the same disaster, unless one alert listed them.

**Test.** `TestAPushedHostWhoseRemovalARestoreHasLostPagesNobody` in `internal/ruler`, which is expected to fail.
