# A Prometheus that scraped at just the times of a collector was not seen as a scraper

**How it showed.** A collector and a Prometheus without a replica label scraped 60 targets from one machine, while series came and went. Six hosts or more were a `conflict`, in three runs of three. Some clean counts over time were 54 for 36.
Once the collector's times had moved, every series counted twice, and not only the new ones.

**Found by.** A developer, with real senders.

**Cause.** An `up` on a collector's schedule, to the millisecond, was taken for a copy of its scrape, however many came. That was still so once the collector's times had moved by a millisecond. The Prometheus was then no rival, so both were published.

**Fix.** A sender whose second `up` arrives at the pace of its timestamps is a scraper, whatever its times, and none of its series is a copy from then on.
Until then, or while it is too late to show that, a stray with the time of its sender's `up` is not published if a scraper has published that turn. It stays readable by `__sender__`.
The schedule of a collector's first sample no longer counts for its newest turn. Nor are the few milliseconds between such a stray and the collector's own scrape learned as an interval.

With a real Prometheus 3, counts of 10 were 11 to 20 for up to 11 of 60 hosts at a time, and now none is.

Going only by the collector's newest sample is not enough: a copy that arrives first becomes that sample.

**Test.** `TestAPrometheusOnACollectorsScheduleIsAScraper` has 36 cases, of which 24 failed. `TestALatePrometheusOnACollectorsFormerScheduleCountsNoScrapeTwice` needs the second rule, and `TestACollectorsScrapeJustAfterWhatPassedForItsCopyIsNotCountedTwice` the last.

**Cost.** A program that copies a collector's scrapes as they happen, with their `up`, is a second scraper. If it sends no stale markers, a series that ends is named as beside any such scraper.

**Once listed as:** A Prometheus that scrapes at just the times of a collector is not seen as a scraper.
