# A recovery stopped a restored server whose backup had been deleted

**How it showed.** The survivor's process ended with "cannot --restore" in the middle of a recovery.

**Found by.** The outside review of 0.2.

**Cause.** The server starts again within its process at each new history, and opened the backup each time.

**Fix.** Once it has caught up, it drops `--restore` for later histories.

**Test.** `TestTwoDeadMachinesAreReplacedAfterARecovery` in `tools/e2e`.
