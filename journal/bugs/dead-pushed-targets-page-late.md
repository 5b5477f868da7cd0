# A pushed target that dies pages later than 30 s after its scrape was due (open)

**How it showed.** At an interval of a minute, `up` became 0 after 78 s, and after a single sample it takes 5 minutes. Version 0.2 promised 30 s.

**Cause.** It is the price of [not paging for new and removed targets](pushed-targets-page-as-dead.md). Until its stale markers come, a target that Prometheus has removed sends just what a dead one does, which is nothing.

**Fix.** None is possible from the samples alone, and a late page is the lesser harm. A target that a collector scrapes does not wait.

**Test.** `TestAPushedTargetThatDiesPagesHalfAMinuteAfterItsScrapeWasDue`, which is expected to fail.
