# A scrape that came early ended no series, and passed for whole at its first piece

**How it showed.** A reload moved the turns just as targets replaced a series. For up to 33 s clean answers counted both. After a thaw, a clean answer mixed two scrapes for a second, in 26 of 1,500 generated pairs.

**Found by.** An independent test with a real pair, and generated pairs with faults.

**Cause.** A lane missed a series only once that was late by its old turn.

**Fix.** After an early `up`, a lane looks at once for the proof that a scrape lacks a series, also with one sender. A pair's early turn awaits all that the last one had, for up to 7.5 s.
Until its next scrape, such a lane's reviews take no shortcut.

**Tried.** Awaiting all of the last turn's series at any turn slowed a takeover after a relabelling.

**Test.** The script `pairs/busy_senders.txt`. `TestAFaultyPairIsWrongOnlyWhereOneOfItsReplicasIsAlone` no longer excuses a mixed answer or a wrong count.
