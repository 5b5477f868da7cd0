# A rollback of all volumes is not named as lost time if the servers are back within a second

**How it showed.** All servers were killed, and started 0.07 s later on old volumes, while their gateways ran on. Answers had no warning of lost time, though they named every known host for a gap. With 3 s between the two, they warned.

**Found by.** A tester of the core, and again an independent check of the promises.

**Cause.** By reading, a receipt counts only if it is from over a second before the log's next record, since the servers' clocks may differ by that much.

**Fix.** None was tried. Without that margin, a sound receipt from a server whose clock is behind could have time named as lost for good. No machine is rolled back and booted that quickly.

**Closed** since: the margin is now a wait, and no longer a blind spot. [The options](../../../decisions/replication/witnesses.md).

**Test.** `TestAReceiptFromJustBeforeTheServersReturnShowsARollback` in `internal/storage/store`.
