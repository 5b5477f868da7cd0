# A duplicate match was no error from summaries

**How it showed.** Host b has two `info` series and no `x`. PromQL makes `x * on (instance) group_left (version) info` an error then. Summaries gave the values of the other hosts, and so did an exact query whose shards worked apart.

**Found by.** The outside review of 0.2.

**Cause.** A join is evaluated for each producer, or for each shard, and Prometheus's engine looks for duplicates only if the other side has some series.

**Fix.** Wherever a part of the fleet is evaluated alone, the other side gets a series that matches nothing. A step that then fails is decided over all the raw samples together.

**Test.** `TestADuplicateMatchIsAnErrorFromEitherSource`. `TestRandomQueriesAgreeWithTheEngine` no longer excuses this difference.

**Cost.** While a host has such a duplicate, the query is answered from raw samples, also if the other side is empty everywhere and there is no error. A join that has no kernel takes one more operator.
