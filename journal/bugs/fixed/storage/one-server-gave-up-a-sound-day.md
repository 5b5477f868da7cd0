# `vouch give-up-day` deleted a sound day's only copy

**How it showed.** Sent to a server with the wrong `--object-store`, it gave up all objects of the day, and the sweep deleted them. So it did behind a proxy that sends no `Content-Length`. One damaged series also cost a shard's whole day.

**Found by.** Two independent tests, of the bucket and of what Vouch assumes of S3, and a review.

**Cause.** One server's view decided, and the step took the object off the list. A reply without a length counted as one of no bytes, and so as a short object.

**Fix.** All owners of the shard read the object. Two must find damage, or the only server of its cluster, and none may find it sound. A server whose place is not the one that the days moved to, and has none of them, is no witness.
Even two can be wrong together, so the new step `salvage` leaves the object listed: reads pass over the parts that fail, and the time is named as lost. Earlier days are named only if the departures are damaged too. An object is short only by the whole size in `Content-Range`, or by a 416.

**Not chosen.** Asking whether a server can read the cluster's lists proves nothing, since it writes its own into any place within a second. Writing what verifies to a new object at once would destroy the rest whenever all servers share a wrong place.

**Test.** `TestGivingUpADayTakesTwoOwners` and `TestALoneServerGivesUpNothingThroughAnotherPlace` in `storage/store`, `TestADayThatIsGivenUpKeepsWhatVerifies` in `query`, and `TestOnlyAnObjectsOwnSizeMakesItShort` in `storage/backup/place`.

**Cost.** A step and a field behind a gate of format 9, so the command is refused until an upgrade from 0.6 is finalized. A server of 0.6 still gives up a day by itself. The object is read three times.

**A hole in that fix.** An independent test gave up a day whose objects were away, and deleted a job that never existed. The day was written anew from what could be read, which was nothing, and the sweep took the objects once they were back.
Now a move does without no part of the earlier object, and a day that is given up waits until all of that verifies, which is tried at least every six hours. Until then a deletion only hides its samples in the object, and an import into the day stays on the disks.
