# A Prometheus that scrapes at just the times of a collector is not seen as a scraper (open)

**How it showed.** A collector and a Prometheus without a replica label scraped 60 targets from one machine, while series came and went. Six hosts or more were a `conflict`, in three runs of three. Some clean counts over time were 54 for 36.

**Found by.** A developer, with real senders.

**Cause.** An `up` on a collector's schedule, to the millisecond, is taken for a copy of its scrape. That is still so once the collector's times have moved by a millisecond. The Prometheus is then no rival, so the series that it has first are published from both.

**Fix.** None yet. Going only by the collector's newest sample is left to try. It must not make a scraper of a true copy.

**Test.** `TestAPrometheusOnACollectorsScheduleIsAScraper` is expected to fail.
