# Deleted samples stayed on a replica that had repaired their file

**How it showed.** A series went cold and came back, and the file with its old samples was repaired. When its old time was deleted, that replica went on serving it.

**Found by.** The outside review of 0.2.

**Cause.** A repair borrows by labels, so it wrote the old samples under the new reference too. The catalog has no such time for that reference, so it got no tombstone.

**Fix.** A deletion gives a tombstone to every reference of the matching series.

**Test.** `TestADeletionReachesWhatARepairPutUnderAnotherReference` in `storage/rawstore`.

**Cost.** A deletion that finds something reads all of its shard's cold indexes.
