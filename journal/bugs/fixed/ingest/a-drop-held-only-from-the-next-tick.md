# A drop, and its undoing, held only from a later tick

**How it showed.** Two servers were frozen for 11 s just after a drop was acknowledged, and six pushes of the dropped series were kept. Likewise, a push just after `--undo` could be acknowledged and discarded.

**Found by.** [A check of recorded histories](../../../checks/promise-check-15.md). The second half was found by reading, for this fix.

**Cause.** A shard heard of the drops only in a tick, from a list that each server made four times a second. Pushes that came before that went by the old list.

**Fix.** From format 9, the server that takes the change appends the new list to every shard's log, and replies only then. Any later push follows it there. An older list cannot undo it, since lists are dated.

**Cost.** One record a shard. While a shard has no majority, the command fails after 5 s, and says that the change is saved.

**Test.** `TestADropAndItsUndoingHoldFromTheirReplies` in `tools/e2e`.
