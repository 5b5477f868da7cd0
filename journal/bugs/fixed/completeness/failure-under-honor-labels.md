# A failed scrape was clean if its series' labels differed from those of `up`

**How it showed.** With `honor_labels`, as for cAdvisor and kube-state-metrics, a strict sum was a clean 50 in place of 100 while the same instance had `up == 0`.

**Found by.** The outside review of 0.2.

**Cause.** A stale marker belonged to a failure only if all its labels agreed with the `up`.

**Fix.** A marker is matched by its time. Labels only tell apart targets that are scraped at the same time, and a job's only `up` speaks for all its series.

**Test.** `TestAFailureIsMatchedByItsTimeWhateverTheLabels`.

**Cost.** It takes format 5.
