# Failed scrapes in a backlog were clean if their requests overtook each other

**How it showed.** An OpenTelemetry Collector scraped flapping targets while its gateway was away for 105 s. It sent by gRPC, with its default of ten consumers. Afterwards one or two failed scrapes were clean and empty, in four of five runs.

**Found by.** A tester, with the real Collector.

**Cause.** The oldest exports come last, since their consumers are backing off. That showed three mistakes:

- An export ended the series that it left out, even if its `up` was 0. So a failure's second scrape ended them. When the first came with the markers, it accounted only for its own interval.
- A Pushgateway's series hear of their target's turns by a relay. That skipped a marker's own turn if they had already heard of a later failure and its end.
- Those series hear only some turns, and took the gaps between the nearest for the interval. A late marker then seemed to be off the schedule, and so none of that target's.

**Fix.** An export ends nothing while its target is failing. A marker's own turn is always relayed. The interval of another producer's target is the shortest gap that has been heard of.

The test also found that a shuffled backlog could pass for two senders, and stay named as a `conflict`. A pattern of gaps now proves nothing if it is only some of the turns of a schedule that the series has kept whole.

**Test.** `FuzzAFailureIsNamedInWhateverOrderItsScrapesArrive` demands that just the failed scrapes are named. Some of its seeds fail for each mistake.
