# One request of tiny batches stopped a server's writes to a shard

**How it showed.** A host's token sent 400,000 batches of 24 bytes in one request. It had no reply in 30 s.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Each batch ranks behind the one before, and the write queue moved all its 100,000 entries to make room. It did so under the lock that ticks and other hosts' batches need.

**Fix.** The queue is in runs of at most 512 entries. A request may have 65,536 batches, which is more than any collector sends.

**Test.** `TestAPushToALongQueueTakesNoLongerThanOneToAShortOne` and `TestAQueueIsLikeOneSortedList` in `sched/share`, and `TestABodyOfTinyItemsIsRefusedBeforeItIsDecoded` in `server/api`.
