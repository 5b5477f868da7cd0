# Freeing a full disk or bucket can still need some room (open)

**How it showed.** A segment of which only a part had moved stayed on a nearly full disk, with the error `nearly full`.

**Found by.** The tests of the fixes for [a full disk](../fixed/storage/moved-days-stayed-on-a-full-disk.md) and [a full bucket](../fixed/storage/a-full-bucket-was-never-swept.md). Those entries say what else is left.

**Cause.** Such a segment is written anew before the old one goes, and room is asked for all of its size and 64 MiB. A deletion by labels always takes that path.

**Fix.** None. Whole segments go without that, and usually make the room.

**Test.** The end of `TestWhatIsWhollyDeletedLeavesANearlyFullDisk` in `internal/storage/rawstore` is expected to fail.
