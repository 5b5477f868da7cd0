# A pair's backlog was counted twice for ten scrapes after its interval was raised

**How it showed.** In 300 random runs in which both replicas raised their interval, one after the other or with one cut off for a while, 77 had two to six samples too many. Some had every scrape twice for minutes.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A series is held to its former interval for ten gaps, and only two gaps of the other replica could show that a long gap was no hole. The end of a backlog has fewer, and was judged by the former interval.

**Fix.** Failing that evidence, long gaps that are alike are the interval if there are four, or if each would have lost several scrapes. Now 25 of those runs have more than one sample too many, and 19 of them have two. At a constant interval, 3,000 runs in which each replica loses up to a third of its scrapes lose none.

**Test.** `TestAPairsBacklogIsCountedOnceAfterItsIntervalIsRaised` in `internal/collector/receive`.

**Cost.** The rule is part of format 5. If a replica does lose scrapes that regularly, and the other has no two in a row, its sample is dropped and the hole stays named.
