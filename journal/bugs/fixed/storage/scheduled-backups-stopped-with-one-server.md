# Scheduled backups stopped while one server was down

**How it showed.** `vouch backup --every` took no backup while the server in its `--server` was down, and none ever again once that was drained. The manual says that one server may be down.

**Found by.** An independent tester.

**Cause.** Pieces were fetched from any server, but each backup began by asking the given one for the cluster's status.

**Fix.** The command learns the members as it starts, and again at each backup. It begins with the first that is ready, so one that is frozen or cut off is passed over too.
A member's address that now answers for another cluster is not used.

**What stays.** A command that starts while its `--server` is down knows no other. It keeps trying, and `VouchBackupOverdue` fires.

**Cost.** A server now has 15 s to give its status.

**Test.** `TestAScheduleOutlastsTheServerThatItWasGiven` and `TestABackupFindsAReadyServerOfItsOwnCluster`.
