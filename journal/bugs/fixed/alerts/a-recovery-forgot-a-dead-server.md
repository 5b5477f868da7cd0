# A recovery resolved `VouchServerDown` for a server that was still dead

**How it showed.** A server had been down since before the first alerting rule was loaded. A recovery resolved its alert, which fired again later, and `vouch_server_up` lost its zeros.

**Found by.** A tester of [the fix that caused it](a-restore-took-all-servers-for-down.md).

**Cause.** A member that had never been heard was taken for one that only a restored cluster has.

**Fix.** At a restore or a recovery, the ledger notes its members that it has never heard as silent from the beginning.

**Test.** `TestAServerThatWasNeverHeardStaysDownThroughARecovery` in `internal/ruler`.
