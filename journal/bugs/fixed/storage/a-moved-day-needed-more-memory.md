# A moved day was refused for memory, and an archive kept that failure

**How it showed.** With `--memory 1GiB`, an instant `sum` of 6,400 series was answered before its day moved, and refused afterwards. A new rule's archive then had 7 of 21 steps, for good.

**Found by.** An independent test of the bucket.

**Cause.** Each shard read 32 MiB ahead, whatever the query's budget. And a step that was over the budget counted as the rule's own failure, which is cached and pinned.

**Fix.** The shards together read ahead by at most a quarter of what the request has left, counting the bytes between the parts. Steps that are over a limit of memory or work are halved, and a single one refuses the request. Nothing is kept of that, so the archive waits, and says why.

**Test.** `TestAReadNeedsNoMoreMemoryForTheRestOfItsDay` in `storage/history`, and `TestALackOfMemoryOrOfABucketIsNeverArchived` in `ruler`.

**Cost.** Small servers, and clusters of over eight shards, read a large range in more rounds. A query that reads a step which never fits is refused, where it had that step withheld. Failures that 0.6 has archived stay.
