# A pushed target that failed and was then removed could stay named as absent

**How it showed.** A Prometheus scraped a pod every 5 s or 15 s. The pod died, and discovery dropped it a moment later. In simulated time it was still named as absent ten minutes later in about half of the runs. With real processes it was 36 of 119 pods that a pair and a collector had, once [the collector's markers came in time](a-removed-target-ended-late.md).

**Found by.** A developer, while checking the fixes for moves.

**Cause.** The marker of the `up` ends the failure, and the other series are then waited for 10 s, in case they are in another queue. If the marker came within that time, nothing was left to keep the producer live. No timer reviews an absent producer's failing series, so they never ended.
With a pair there was a second cause, in 2 of 3,000 runs. A marker from another replica than its `up`'s is held for a moment, in case that replica's scrape has failed. If the producer was absent by then, no timer ended that moment.

**Fix.** The producer stays live for that wait. And an absent producer's failing series are reviewed once a minute if any of its failures is over. So is a marker that is held.

**Test.** `TestAFailingTargetThatAPrometheusLetsGoIsNotNamedAfterwards` and `TestATargetThatAPairEndsInTurnsIsNotNamedAfterwards`.

**Cost.** It is part of format 5. Answers can wait for such a producer for the rest of those 10 s. A pod whose marker is held stays named until that review. In 9,000 runs, none was named a minute after its last marker.
