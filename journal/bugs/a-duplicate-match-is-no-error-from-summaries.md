# A duplicate match is no error from summaries (open)

**How it showed.** Host b has two `info` series and no `x`. PromQL makes `x * on (instance) group_left (version) info` an error then. Summaries give the values of the other hosts.

**Cause.** A join is evaluated for each producer, or for each shard, and Prometheus's engine looks for duplicates only if the other side has some series.

**Fix.** None yet. One way is to add a series that matches nothing to the other side, wherever a part of the fleet is evaluated alone, and to let the exact path decide a step that then fails.

**Test.** `TestADuplicateMatchIsAnErrorFromEitherSource`, which is expected to fail.
