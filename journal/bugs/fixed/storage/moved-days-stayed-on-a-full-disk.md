# Moved days never left a nearly full disk

**How it showed.** A bucket came back when 40 MiB of the disk were free. All days moved, and five minutes later their 30 MiB were still there, since compaction wanted 74.

**Found by.** An independent test of the operator's tools.

**Cause.** A moved day is a tombstone, and each segment under one was written anew, which needs its size and 64 MiB. Only the newest such segment was tried, and none if a merge had failed first.

**Fix.** A segment that lies wholly under such tombstones is dropped first, with no write. Of the others one that fits is taken, also after a merge has found no room. The files go at the next checkpoint.

**What failed.** To delete the files before the checkpoint, as the retention does on a full disk, would have a restart take that time for expired, in the bucket too.

**What is left.** A segment that is partly deleted still needs room for its size. A disk with no room for a checkpoint frees nothing.

**Cost.** None.

**Test.** `TestWhatIsWhollyDeletedLeavesANearlyFullDisk` in `internal/storage/rawstore`.
