# A server that started without a majority told nobody

**How it showed.** All servers lost power, and one came back. It sent nothing, and the watchdog stayed valid for an hour.

**Found by.** The outside review of 0.2.

**Cause.** `VouchRulesUnknown` came from the loop that waits for the ledger to be current, which needs a majority.

**Fix.** A server that has lacked the rules or the time for 2 minutes since its start raises the alert by itself, unless Alertmanager shows that others are deciding.

**Test.** `TestAServerThatStartsWithoutAMajorityPages` in `internal/ruler`.
