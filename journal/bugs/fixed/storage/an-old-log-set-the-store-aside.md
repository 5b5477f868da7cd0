# A log from before a recovery had the newer store set aside

**How it showed.** By reading, and then in a test. The log's folder alone is rolled back, or loses its end, to before a recovery. The server moves every shard to `other-history`, and says that it can be deleted, though it may be the only copy.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A store of a history that the log had never heard of was taken for one that the cluster had left.

**Fix.** It is left alone until most members are known to be in the log's history, or the log has followed them into a later one. A server that is alone refuses to start, and says how to go on from the store.

**Test.** `TestAStoreIsNotSetAsideForALogFromBeforeARecovery` in `storage/store`.
