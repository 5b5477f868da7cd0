# A damaged replica that had to replay a deletion stayed out for minutes

**How it showed.** After a flipped bit and a restart, a shard failed again and again, with "the position is no longer kept" and "no peer gave a checkpoint". It came back after up to three minutes. No answer was wrong.

**Found by.** A tester of the core, with random faults.

**Cause.** Peers lend no samples as of a position before a deletion, so the replica needs a checkpoint. It takes none that is older than its own, and its peers made their next only when that was due.

**Fix.** A replica whose checkpoint is too old for the peer that asks takes a new one at once.

**Test.** `TestADamagedReplicaThatMustReplayADeletionGetsACheckpoint` in `storage/store`.

**Cost.** One more checkpoint on each peer.
