# A restore can resolve a true alert whose host has yet to send again

**How it showed.** An alert fired and resolved, a backup was taken, and the alert fired again and stayed true. The cluster was restored, and the host began to send 45 s later. A real Alertmanager announced a resolution 29 s after the restore, and paged again once the host was back, in 2 runs of 2.
A host that sent at once was spared, and so was a late one with no episode before the backup.

**Found by.** A tester of [the fix that brought it back](a-recovery-dropped-unsent-resolutions.md). It is what remains of [an older bug](a-restore-sent-an-old-resolution.md), which also struck hosts that sent at once.

**Cause.** A resolution from before a restore is held back until its rule has decided a step after the lost time and has no such alert. A step at which the series was unknown or withheld, or which was refused, counts too, and the restored state has no alert to keep.

**Fix.** None was tried, for lack of time. `stillOver` might also hold the resolution back while the rule's last step is withheld or refused, which is untested. The fix that brought this back stays, since it ended a lost page, which is worse.

**Closed** by [the outbox](../../../decisions/alerts/outbox.md). The resolution waits for a step at which nothing was unknown.

**Test.** `TestARestoreResolvesNoAlertOfAHostThatHasYetToSendAgain` in `internal/ruler`.
