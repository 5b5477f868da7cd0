# Time that one shard has lost holds back the alerts of hosts in the others (open)

**How it showed.** `vouch recover` lost some time of one shard. An alert for a host of another shard kept firing at steps where that host's own sample was there and said otherwise, and so did `ALERTS`. In simulation, with one minute lost, `x > 0` resolved 2 minutes late, and `avg_over_time(x[5m]) < 0.5` paged 6 minutes late. An episode that lies inside that time is merged into the one before, or is missed if its rule asks whether something is too low over a window.

**Cause.** `lostHoles` gives each selector of a rule a hole without labels for any shard's lost time. So every result is taken to lack samples, for as long as the rule's window has enough of that time in it.

**Fix.** None yet, and none has been built. A hole is a pattern of labels, which cannot say "the producers of this shard". To list the producers that the shard knows would leave out those of which all word was lost, and resolve their alerts falsely. To go by the alert's own producer label is wrong for `x > on () group_left avg(x)` and after `label_replace`. A pattern needs a set of shards, which is kept wherever the producer label is.

**Test.** `TestTimeThatAnotherShardHasLostHoldsBackNoAlert` in `internal/ruler`, which is expected to fail.
