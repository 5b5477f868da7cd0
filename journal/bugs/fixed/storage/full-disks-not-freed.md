# Lowering the retention did not free full disks

**How it showed.** All three disks were full. After a restart with a small `--retention-bytes`, the old files stayed, and the cluster took no samples.

**Found by.** The outside review of 0.2.

**Cause.** Dropped files were deleted only after the next checkpoint, which needs a record in the log and room for its own files.

**Fix.** On a disk that is nearly full they are deleted at once, though the checkpoint still lists them. Each leaves an empty file, or a server that stopped just then would take its samples for lost, and refuse their times.

**Test.** `TestTheRetentionFreesAFullDiskWithoutACheckpoint` in `storage/rawstore`.

**Cost.** Until the next checkpoint that replica cannot be sent to a peer. A server still needs a few free blocks to start.
