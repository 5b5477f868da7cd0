# A damaged entry stopped a log for good, and `vouch recover` refused to help

**How it showed.** All three servers ran and stayed catching up, after a bit had flipped in the only copy of an entry, in the same entry on all, or in the last entry of a term. `vouch recover` said that there was nothing to recover.

**Found by.** The outside review of 0.2.

**Cause.** A recovery asked only whether there was a majority. A leader with a damaged entry could send neither that nor a snapshot. And a peer does not supply an entry that it does not know to be committed, which a leader that has lost the entry's term cannot tell it.

**Fix.** After four seconds without a repair, a replica trims itself past damage that a checkpoint covers, and a leader steps aside for a voter that has the entry. A proposal waits for the repair. What stays damaged counts as a loss in the plan of a recovery.

**Test.** `TestALogSkipsDamageThatACheckpointCovers`, `TestAPeerSuppliesAnEntryThatItDoesNotKnowToBeCommitted` and `TestALogThatIsStuckOnDamageCanBeRecovered` in `internal/log/consensus`.
