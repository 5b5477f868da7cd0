# An alert that began and ended while rules caught up paged nobody

**How it showed.** After an outage of half a minute, an alert was in `ALERTS`, and Alertmanager had only heard that it was resolved.

**Found by.** The outside review of 0.2.

**Cause.** Its beginning and its end were committed together, and only the last word on an alert is sent.

**Fix.** An alert that is over before it could be sent is given an end that lies as far ahead as it had lasted, up to 5 minutes. That goes by the log's time: by a server's own, one that had been frozen paged again for what another had sent and resolved.

**Test.** `TestAnAlertThatBeganAndEndedInAnOutageIsSentAsFiring` in `internal/ruler`.
