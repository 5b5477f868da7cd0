# A recovery emptied damaged entries without a word

**How it showed.** A bit flipped in the middle of the only log that was left. After the recovery a clean answer lacked acknowledged samples, and three replicas answered 24, 24 and 26.

**Found by.** The outside review of 0.2.

**Cause.** Only the log's end was a break. The survivor kept a checkpoint from beyond the blanks, while the others replayed them.

**Fix.** If a checkpoint covers the damage, the log begins after it and nothing is lost. Otherwise the plan shows the first blank, no store keeps a state from beyond it, and all the time from there to the recovery is named as lost, since later batches of a collector build on the blanked ones. A survivor that finds damage which the plan did not know of does not carry it out.

**Test.** `TestARecoveryNamesTheEntriesThatItBlanks` and `TestDamageThatACheckpointCoversCostsNothing` in `internal/log/consensus`.

**Cost.** The time that is named is longer than what is lost. Such a recovery first gives peers four seconds to repair the entries. Going back to format 4 afterwards forgets the blanks.
