# Undoing a drop named every healthy pair

**How it showed.** A minute after `vouch drop --undo`, all 12 hosts had a `gap` for the time of the drop. A drop alone named a few steps.

**Found by.** An independent test of upgrades.

**Cause.** The drop ended the series in each lane without a marker of that lane's. So each took it to have lasted until its own next turn, and on its return to have been unheard since.

**Fix.** Beside other senders, each lane takes the drop for a stale marker of its own, at one time. It costs nothing otherwise.

**Tried.** Keeping the time only among the lane's breaks, which are trimmed.

**Test.** `TestADropAndItsUndoingNameNoPair`.
