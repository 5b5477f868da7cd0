# A named outage turned clean once a federated host had ended with it

**How it showed.** A target with `honor_labels` that dated its samples failed for 40 s. Then it was removed, or recovered without one of its hosts. A step inside the outage, which had named that host, became clean, with 3 samples of 8.

**Found by.** A tester of recent fixes.

**Cause.** Such series end by a note, with no stale marker. The producer was retired as of its newest sample, which was from before the outage, and a retired producer's absences concern no later time.

**Fix.** It is retired no sooner than the end of the last failure or gap of those series.

**Test.** `TestAnOutageStaysNamedOnceAHostWithTimestampsOfItsOwnHasEndedWithIt`.

**Cost.** It is part of format 5.
