# Full shares add up to more than `--memory` (open)

**How it showed.** A server of 512 MiB was given all that it would take: 950 rules with patterns, 5,000 declared queries, and series until one was refused. Under 100 viewers it then peaked at 731 and 813 MiB. Before it had those shares, it reached 665.

**Found by.** An independent test of the changes to memory.

**Cause.** Each share is bounded by itself, and together they are well over 100%. Sets and rules were also discounted as caches are, so series got their whole 40% beside them.
Summaries took 185 MiB, of a share of 83; see [the outboxes](../fixed/storage/outboxes-did-not-follow-memory.md).

**Fix.** Only a part. Sets and rules count as series do again, so the first refusal comes at 95,000 series, and not after 305,000. The peak was still 721 MiB, in one run.
The shares of readers would have to shrink as the rest fills.

**Test.** `TestSetsAndRulesLeaveLessRoomForSeries` in `internal/sched/memory` has the part that is fixed. The rest takes a minute of real processes on full cores, and has none.
