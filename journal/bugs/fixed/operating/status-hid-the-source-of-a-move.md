# `vouch status` said only "catching up" of a shard that waited for a dead server

**How it showed.** In [the fourth check of the promises](../../../checks/promise-check-4.md). A dead server was being removed, and another owner of a shard rebooted just as that began to move. Only the rebooted server's log said whom it waited for.

**Found by.** An independent check of the promises.

**Cause.** An outage was judged from a log's owners, which during a move are those of its destination. The server that the replica was leaving still had its vote, and was not counted as missing, emptied or rebooted.

**Fix.** It is counted whenever the log says that it has no majority.

**Test.** `TestAnOutageInMidMoveNamesTheServerThatIsBeingLeft` in `server`, and `TestTheSourceOfAMoveIsNamedIfItsRebootStopsTheLog` in `log/consensus`.
