# A pair gains or loses a few scrapes as its interval changes (open)

**How it showed.** In random runs in which both replicas raised their interval, one in five had a scrape twice. A few had several, mostly where the replicas also lost scrapes, sent backlogs or stopped soon after. Where they lowered it, one in ten lost a scrape from the time of the change. With a constant interval and up to a third of the scrapes lost by each, one run in a thousand lost a scrape that one replica had sent.

**Cause.** Remote write does not say what the interval is. The first long gap of the followed replica looks like its death, and the other must take over before the producer is overdue. The first sample at a shorter interval looks like a repeat. Two replicas that lose every other scrape look like two that have slowed.

**Fix.** None for the first scrape: to wait would make a host absent in every failover. [What went on after it](pair-doubled-by-a-longer-interval.md) is fixed.

**Test.** `TestAPairIsCountedExactlyAsItsIntervalChanges` in `internal/collector/receive` is expected to fail.
