# A replacement or a drain can stall, or fill a server (open)

**How it showed.** That follows a recovery, a newcomer with too small a disk, or a dead machine with many archives.

**Found by.** Independent tests on real processes.

**Cause,** as read from the code. Placement overlooks dead owners, moves that should turn back, and room. Each archive waits for the dead peer.

**Fix.** None yet.

**Test.** None yet.
