# After an upgrade, a pair's samples went to the wrong sender

**Found by.** Independent tests of upgrades and of recorded histories.

**How it showed.** After an upgrade from 0.5 and a failover, the server that had converted the shard gave one replica's samples under the other's `__sender__`, until it was restarted.

**Cause.** The end of the old log's tail gives a producer a new schedule, and `showPublishers` stored its pointer only once.

**Fix.** It follows the schedule. That changes only what readers see, so it needs no gate, and costs one comparison.

**Test.** `TestReadersKnowWhoseSamplesArePublishedAfterAnUpgradeAndAFailover`.
