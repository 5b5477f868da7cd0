# Time in which all servers were off counted against the retention

**How it showed.** After a stop for longer than the retention, or the restore of a backup of that age, all earlier samples went.

**Found by.** An independent test of backups and upgrades.

**Cause.** Only a reboot made the clock note a leap.

**Fix.** So does any long stop, and the first start from a backup.

**Test.** `TestTimeOffIsALeapWithoutARebootAndAfterARestore` in `clock`.

**Cost.** It let [one server's absence halt the retention](one-servers-absence-halted-the-retention.md), and [missed time off before a backup](../clocks/a-restore-forgot-earlier-time-off.md).
