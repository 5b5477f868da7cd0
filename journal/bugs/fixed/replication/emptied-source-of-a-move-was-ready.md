# The emptied source of a move said that it was ready, so the next disk was replaced too soon

**How it showed.** A shard was moving to a server that had frozen. Its source lost its disk, came back and was ready at once. The operator replaced the next disk, as documented, and the shard had one replica left and needed `vouch recover`.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A server waited for its vote only in the logs that it is to keep. One that is moving away is not refilled, and was not waited for.

**Fix.** It is not ready until the destination has its vote.

**Test.** `TestTheEmptiedSourceOfAMoveIsNotReadyUntilItsDestinationVotes` in `internal/log/consensus`.

**Cost.** While the destination is down, such a server passes its queries on, until that is back or is removed.
