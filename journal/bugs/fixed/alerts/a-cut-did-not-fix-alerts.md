# A cut did not fix `ALERTS` or `vouch_server_up`

**How it showed.** At one cut, `ALERTS` was firing and later empty, once a rule that was behind had caught up. A server that lagged gave fewer points. A new rule hid the sent alerts of its name. And `vouch_server_up` followed the newest heartbeats.

**Found by.** An independent tester of the core, on real processes. The outside review of 0.2 found the last.

**Cause.** A cut had only the position at which the recording rules last changed. The cluster's own series were made from whatever the server had applied by then.

**Fix.** A cut has the server's position in the alerts' log, and another server waits until it has got there. Each keeps what the last 15 minutes of records have changed: the rules' last steps, the alerts that ended, and heartbeats. It undoes those for a query at a cut.
Copies of the ledger would cost a map of all rules for each record.

**Cost.** Up to 32 MiB. Beyond that, as with over 25,000 rules at 15 s, queries of these series find their cut expired early. Any query at a cut may wait for the alerts' log.

**Test.** `TestACutFixesAlertsAndHeartbeats` and `TestACutFixesWhatIsSaidOfServers` in `internal/ruler`.
