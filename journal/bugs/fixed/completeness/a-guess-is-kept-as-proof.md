# A failure was a clean ending if its up came last, or a Collector sent it

**How it showed.** A new host began to fail during an outage of Vouch, and the queue with its `up` drained last. Six of eight sums lacked it and were clean for good. Behind an OpenTelemetry Collector, a Pushgateway's failure gave a clean 10 for 40.

**Found by.** Independent tests on real processes.

**Cause.** A lane with no `up` yet called a stale marker proven if its request had a value of the same job and time. But a failed scrape has `scrape_duration_seconds`, and a Collector adds `target_info`.
And OTLP lanes took no part in package `via`, so they never heard of another producer's `up`.

**Fix.** Only a collector's notes prove a marker. OTLP lanes show and hear turns like any other pusher's.

**Test.** `FuzzABacklogIsNamedForJustWhatItLacks` and `TestAValueBesideAMarkerDoesNotProveThatItsScrapeSucceeded`. The second replaces a test that pinned the guess.

**Cost.** A pusher without `up` falls under [an old limit](an-ending-in-the-millisecond-of-a-failure.md) also when its marker comes beside values. Each target that is scraped and sent by OTLP keeps a feed of up to 24 turns.
