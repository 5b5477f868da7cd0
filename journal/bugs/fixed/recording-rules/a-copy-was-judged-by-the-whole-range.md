# Sent history under a recorded name depended on who asked first

**How it showed.** A Prometheus with an external label had sent `job:g` for an hour, and its inputs for 20 minutes. `sum(job:g)` at one old time was a clean 107 in a short graph, and 100 in a long one.
A rule over it kept whichever its server had evaluated first, so two servers differed at one cut.

**Found by.** An independent tester of the core, on real processes.

**Cause.** A sent series was left out of all steps if the rule had a matching result anywhere in the evaluated range. Tiles and the results cache take a step not to depend on the others.

**Fix.** A possible copy is left out of just the steps at which its selector sees such a result, as an instant query always did. Stale markers hide it from an instant selector.
The windows of a range selector share samples, so the engine's scan drops the copy's results at those steps. Where Prometheus's engine reads the range, the steps are evaluated in stretches, in each of which the series either counts or does not.

**Rejected.** Markers for ranges too: a window over the rule's beginning would have both series, and `sum(max_over_time(r[1h]))` would double. Judging by labels alone, whatever the time: history that was sent or imported before the inputs would be lost.

**Cost.** The samples of a copy are now decoded: an hour of 1,000 copies, half of which come and go, takes 80 ms where it took 25.
Stretches cost an evaluation each, and took 3 s there when all ranges used them. They remain for ranges of histograms, in subqueries or with a computed parameter, and for `timestamp` and `absent`.

**Test.** `TestAStepCountsACopyAlikeInEveryRange` in `internal/ruler`.
