# Time in which all servers were off counted against the retention

**How it showed.** After a stop for longer than the retention, or the restore of a backup of that age, all earlier samples went.

**Found by.** An independent test of backups and upgrades.

**Cause.** Only a reboot made the clock note a leap.

**Fix.** So does any long stop, and the first start from a backup.

**Test.** `TestTimeOffIsALeapWithoutARebootAndAfterARestore` in `clock`.

**Cost.** If every owner of a shard has been away, each at another time, its samples stay longer by the shortest of those absences.
