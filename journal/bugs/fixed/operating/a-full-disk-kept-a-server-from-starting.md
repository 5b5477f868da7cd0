# A server could not start on a disk with no free block

**How it showed.** The way out of full disks is a restart with a lower `--retention-bytes`. The server then ended with "cannot write to --dir", unless the operator had found something to delete.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** It writes `server.json` and the log before its store opens, and only the store can drop samples.

**Fix.** A server keeps a file of 2 MiB, and each start on a full disk cuts 128 KiB off it. It is filled again once there is room.

**Test.** `TestManyStartsOnAFullDiskEachFindRoom` in `server`.

**Cost.** 2 MiB of disk.
