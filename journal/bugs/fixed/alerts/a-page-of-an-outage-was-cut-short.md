# The page for an alert of an outage was lost if the servers came back one after another

**How it showed.** An alert was true for 65 s while all servers were down. Two came back and sent it. The first by name came back a moment later, took over, and sent it as resolved, so it lasted 1 s in a real Alertmanager and paged nobody. One that began in the outage and ended just after it lasted 11 s, and paged nobody either.

**Found by.** A tester of the core.

**Cause.** [Such an alert is made to last](alert-within-a-catch-up.md), but only servers that had applied its record while they were ready knew that it was late. And it had to have ended by the time that it was raised.

**Fix.** The ledger notes on the alert when it was raised, if that was over 15 s after its step. Whoever notifies lets it last from then for as long as it did, up to 5 minutes.

**Test.** `TestAnAlertOfAnOutageLastsAsLongWhicheverServerSendsIt` and `TestAnAlertOfAnOutageLastsAsLongIfItEndsJustAfterIt` in `internal/ruler`.

**Cost.** An alert that pages late and lasts under 5 minutes resolves as much later. The ledger has a new field in format 5, and in format 4 no alert is made to last, as in version 0.2.
