# A host was named whenever its slow job had a new series

**How it showed.** A Prometheus scraped two jobs of one host, every 5 s and every 15 s or more. Each new series of the slow job made the host `absent` until that series' second sample.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A pushed series with one sample was expected again after its producer's shortest interval.

**Fix.** If its first sample has the time of a scrape of its own target, it is expected after that target's interval.

**Test.** `TestANewSeriesOfASlowJobIsNotDueWithAQuickOne`.

**Cost.** It takes format 5. A whole new target still has no interval, and is named until its second scrape.
