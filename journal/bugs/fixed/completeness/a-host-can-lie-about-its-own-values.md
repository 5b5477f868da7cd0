# A host's partials can give other values than its samples

**How it showed.** A forged collector saved `x = 1`, and sent the partials of `x = 666`. `sum(x)` was 666 from summaries, and 1 from raw samples. With one series it could also count as a million in `count`, `avg` or `quantile`.

**Found by.** The outside review of 0.2.

**Cause.** A shard checked the groups that a partial names, and nothing else.

**Fix.** A partial with more members than its host has series is now refused, and the shard computes it. The values are still believed.
No tighter bound protects a group. The host's token may write any value, with any `depot`, so it can distort the same groups as much by its samples, in both sources. An honest and a forged partial can be told apart only by
evaluating the samples, and doing that for all is the work that partials are there to take off the servers. The canary does it for some.

**Closed** by [audits](../../../decisions/summaries/audits.md).

**Test.** `TestAHostsPartialsWeighNoMoreThanItsSeries`, `TestAHostsPartialsHaveTheValuesOfItsSamples` and `TestAHostThatBeginsToLieLaterIsCaughtAndItsPastStepsAreCorrected` in `internal/query`.
