# Time that one shard has lost held back the alerts of hosts in the others

**How it showed.** `vouch recover` lost some time of one shard. An alert for a host of another shard kept firing at steps where that host's own sample was there and said otherwise, and so did `ALERTS`. In simulation, with one minute lost, `x > 0` resolved 2 minutes late, and `avg_over_time(x[5m]) < 0.5` paged 6 minutes late. An episode that lay inside that time was merged into the one before, or was missed if its rule asked whether something is too low over a window.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** `lostHoles` gave each selector of a rule a hole without labels for any shard's lost time. So every result was taken to lack samples, for as long as the rule's window had enough of that time in it.

**Fix.** A hole says whose shard it is in, and covers the results whose producer label hashes to that shard. That includes producers of which all word was lost. The shard is followed up through the expression, and is given up wherever the label is dropped or may be written, or series compete as in `topk`. So `x > on () group_left avg(x)` is still held back for everybody. A rule that names its producers ignores the other shards altogether, also if it asks whether they are there.

**Test.** `TestTimeThatAnotherShardHasLostHoldsBackNoAlert` and `TestLostTimeHoldsBackWhateverItCouldChange` in `internal/ruler`.
