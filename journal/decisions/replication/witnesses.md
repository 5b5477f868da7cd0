# Pauses, rollbacks and hang-ups that one machine cannot see

> Current. Pauses, rollbacks and hang-ups that one machine cannot see.

Three open bugs could hide or undo something that was acknowledged. In each, a server needed a word from outside itself.

## Two servers paused together

A query timed its lease by the clock of the first peer to echo, which might have been paused too.

| option | outcome |
| --- | --- |
| Two owners of every shard | Complete, but that is nearly every server. Like barrier reads, which [took seven times the p99](leases.md). |
| A majority, or all who are in contact if those are fewer | Thought through. A pause and then a partition would defeat it. |
| **A majority** | Kept. Three servers behave as before. A server that hears fewer falls back to a barrier in each log. |

With twelve servers a question now goes to seven peers and waits for six, where it went to two and waited for one. All waiting queries share one question. That proved to be their largest cost, and [they now share the questions](quiet.md#echoes).

## A rollback within a second

A collector's receipt was ignored if it lay within a second of the log's next record, because that record's clock might be ahead.
The plan was to put each record's position and checksum in receipts, which needs a history of checksums in checkpoints. That turned out not to be needed.
A silence shrinks whenever a record is dated inside it, so it is enough to wait until the log has moved a second past the receipt, and then to judge without a margin.
A silence is noted from 2 s on, or [across a server's own start](../../bugs/fixed/storage/a-short-rollback-was-not-noticed.md).

## A hang-up that is not seen

A late request and a waiting client send the same bytes, so the client must say more. A version for each set or file was considered. A position of the log is simpler, covers deletions and several files at once,
and the logs already void an edit by its basis. The client that is still waiting asks again after a 412, so that two administrators do not fail each other.
