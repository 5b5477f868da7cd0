# A removal never ended if the new server rebooted in mid-move

**How it showed.** The new server waited to hear from the dead one that it was replacing, and `vouch recover` found nothing to recover.

**Found by.** The outside review of 0.2.

**Cause.** A rebooted replica took no entries while any member of its group was silent, even if the others were a majority.

**Fix.** If they are a majority and have a leader, the replica takes a new ID and catches up from them, as a copied disk does. That is safe whatever its disk has forgotten.

**Test.** `TestAMoveOffADeadMemberOutlastsARebootOfItsDestination` in `internal/log/consensus`.
