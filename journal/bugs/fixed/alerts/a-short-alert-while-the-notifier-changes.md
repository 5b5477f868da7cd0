# An alert that begins and ends in the 3 s after the notifying server dies is sent only as resolved

**How it showed.** Twelve rules with an interval of 1 s were true for one step, a second after the notifying server was killed. With a `group_wait` of 0, Alertmanager paged for 1, 7 and 1 of them in three tries. `ALERTS` had all twelve.

**Found by.** A tester of [the fix for resolutions at a change of notifier](a-resolution-was-dropped-after-an-outage.md). The build before that fix lost such an episode too.

**Cause.** The other servers decide their rules on time, so the alert is not late, and is not made to last. They send nothing until the dead server has been silent for 3 s. The next one then sends the end alone.

**Fix.** One was built and not kept. A server that took over sent as firing each ended alert that was raised after the last heartbeat of the one before. That passed the test. But a server that stops in good order dates its last heartbeat 3 s back, so an ordinary restart then fired again the short alerts that it had already resolved. The ledger does not say what was sent. Even the lost page needs a `group_wait` that is shorter than the alert.

**Closed** by [the outbox](../../../decisions/alerts/outbox.md). The ledger now says what was sent.

**Test.** `TestAnAlertThatBeginsAndEndsJustAfterTheNotifyingServerDiesIsSentAsFiring` in `internal/ruler/notify`.
