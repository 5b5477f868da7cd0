# A resolution was dropped if another server began to notify after a long outage

**How it showed.** In simulated time, an alert ended in the first minute of an outage of 20. The server that began to notify just after the rules had caught up never sent that, so Alertmanager would have kept the alert firing for up to an hour.

**Found by.** A tester of the core, by reading.

**Cause.** A server that begins to notify knows only the ledger. It sent the alerts that had ended in the last 15 minutes, and went by the time of their steps.

**Fix.** The ledger notes when an end was decided, and the 15 minutes count from then. A server that begins to notify sends the ends of the last hour, as one does after a failed post, since the last one may have died before it sent them.

**Test.** `TestTheNextServerSendsAResolutionThatAlertmanagerMayLack` in `internal/ruler`.

**Cost.** The ledger has a new field in format 5. In format 4 the hour still counts from the step. When the notifying server changes, a receiver with `send_resolved` may be told once more of a resolution of the last hour, if others of its group still fire.
