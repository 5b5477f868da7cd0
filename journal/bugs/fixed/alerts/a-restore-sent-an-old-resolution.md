# A restore sent the backup's resolution of an alert that had fired again since

**How it showed.** An alert fired and resolved, a backup was taken, and the alert fired again. Two seconds after the restore, Alertmanager reported it as resolved, and then paged for it again.

**Found by.** A tester of [the fix that sends resolutions for longer](a-resolution-was-dropped-after-an-outage.md). That had widened the time in which it could happen from 15 minutes to an hour.

**Cause.** Recent resolutions are sent again, unless the ledger has the same alert firing. The restored ledger knew nothing of the later episode, and Alertmanager lets any end replace what it has.

**Fix.** A resolution that was decided before a restore or a recovery is held back until its rule has caught up, and has no such alert. At first it was [dropped](a-recovery-dropped-unsent-resolutions.md). It is [still sent if its host has yet to send again](a-restore-resolves-a-late-senders-alert.md).

**Test.** `TestAResolutionFromBeforeARestoreIsSentOnlyOnceItsRuleHasCaughtUp` in `internal/ruler`.

**Cost.** If Alertmanager never got such a resolution, it comes late, and not at all if it is by then over 15 minutes old. The alert then lapses within an hour. A ledger of format 4 does not note a restore, and sends them as before. An end among the last steps that the backup had samples for, but had yet to decide, is new to the restored cluster, and is sent.
