# A moved day was refused for memory, and an archive kept that failure

**How it showed.** With `--memory 1GiB`, an instant `sum` of 6,400 series was answered before its day moved, and refused afterwards. A new rule's archive then had 7 of 21 steps, for good.

**Found by.** An independent test of the bucket.

**Cause.** Each shard read 32 MiB ahead, whatever the query's budget. And a step that was over the budget counted as the rule's own failure, which is cached and pinned.

**Fix.** The shards together read ahead by at most a quarter of what the request has left, counting the bytes between the parts. Steps that are over a limit of memory or work are halved, and a single one is never pinned, so the archive waits, and says why.

**Test.** `TestAReadNeedsNoMoreMemoryForTheRestOfItsDay` in `storage/history`, and `TestALackOfMemoryOrOfABucketIsNeverArchived` in `ruler`.

**Cost.** Small servers, and clusters of over eight shards, read a large range in more rounds. Failures that 0.6 has archived stay.

**A hole in that fix.** At first such a step refused any request. An independent test loaded one team's rule with a subquery of too many steps, which stopped every export, `/federate` and alert whose selector had no metric name.
Now a client sees a failure that the server remembers, as in 0.6, and its note is marked. A rule that reads a marked step fails in the same way, and pinning evaluates marked steps anew. Telling fixed limits from memory would have left the same harm to a rule that is merely large.
The tests are `TestARuleThatIsTooLargeStopsNoQueryThatMerelyTakesItIn` and `TestWhatWasTooLargeForAClientIsNotArchived` in `ruler`.
