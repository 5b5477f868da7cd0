# After a read error that had passed, the log deleted a sound file

**How it showed.** Reads of the log's files failed for eight seconds. A minute later those files were freed with the plan in them, and after the next restart nothing was answered. At a start, a file that could not be read was taken for empty, and deleted if it was the last.

**Found by.** The outside review of 0.2.

**Cause.** An error of the disk was remembered for good as damage, and the entry's place was forgotten.

**Fix.** Only a wrong checksum is damage. An entry that the disk gives an error for keeps its place and its file, and is read again twice a second, while the other files are still freed. No recovery blanks it. A starting server waits for a file that it cannot read, unless all its peers are ready and can refill it.

**Test.** `TestFailedReadsCostNoEntry` in `internal/log/consensus`, `TestAFailedReadIsNeitherDamageNorRemembered` and `TestALastFileThatCannotBeReadIsNotTakenForEmpty` in `internal/log/wal`, and `TestAMemberWaitsForAFileThatItCannotRead` in `internal/log/shardlog`.

**Cost.** A bad sector in the log of a single server, or of a survivor, keeps it from starting until the file is replaced by a copy of what can be read.
