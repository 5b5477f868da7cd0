# When a shard lost its majority, pushes for the others could wait long enough to be named

**How it showed.** In [the fourth check of the promises](../../../checks/promise-check-4.md). Two servers of six died. Pushes for shards that had kept their majority waited 5 to 17 s in a gateway, and once their producers were named as absent for 2 s.

**Found by.** An independent check of the promises.

**Cause.** A collector with under 64 producers puts the batches of all shards in one request. A server kept that for up to 5 s, until its append to the lost log had failed, and then took batches for that log again. As some got no verdict, the collector tried up to two more servers with the whole request before it answered anybody.
After such a failure it moved on to other servers and tried only two, which could be the two that were silent. With two of six servers frozen, sound pushes waited 25 s.

**Fix.** The collector answers those whose batches are decided at once, and tries further only with the rest. It stays with a server that is answering other requests, and tries three as long as any has answered lately. Once an append has failed, a server refuses that shard's batches until its log is back.
So the others wait once, for about 5 s at most. A push that itself has producers of a lost shard still fails as a whole, as the protocols demand.

**Test.** `TestBatchesDoNotWaitWhileEveryServerIsTriedForAnothersShard`, `TestALostShardDoesNotDriveTheOthersFromTheirServer` and `TestTwoSilentServersDoNotHideOneThatAnswers` in `collector/uplink`, and `TestAShardWhoseLogHasStoppedKeepsNoRequestWaiting` in `storage/store`.
