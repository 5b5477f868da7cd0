# A target that went while a pair of Prometheus servers and a collector all scraped it could stay in clean answers

**How it showed.** With two real Prometheus servers and a collector, 3 and 1 of 40 pods that had gone were still a clean 1 after 50 s, in 2 of 7 runs. With one Prometheus it was none in 6 runs, but for 2 of 336 hosts whose slower collector had just failed to scrape them.

**Found by.** A tester of [the fix for one Prometheus](../completeness/a-target-that-goes-during-a-move.md).

**Cause.** Both showed in simulated time, once pushes had a real sender's delays and the collector [its loop's last commit](../completeness/a-removed-target-ended-late.md).

- The shard holds a standby's value, and weighs it with the next request. If that had the leader's marker, the older value came after it, and undid the note that the pusher had let the series go. The collector's marker was then dropped as that of a move.
- A collector marks a failing series only once. If the pusher reached the target once more, its marker was dropped in favour of one that never came.

Either way the collector then retired the producer, which ended the series with its last value in the lookback.

**Fix.** Only a series' newest value undoes that note. A pusher's marker is saved if the collector's last word was a marker too. And a collector that retires a producer leaves to the pusher what that has had last, so a series that nobody has marked is named.

**Test.** `TestATargetThatGoesWhileAPairAndACollectorHaveItIsNotCounted`, `TestATargetThatGoesAfterOnlyItsCollectorHasFailedIsNotCounted` and `TestATargetThatGoesJustAsItsPrometheusIsStoppedIsNotCounted`.

**Cost.** It is part of format 5. A target that goes within about an interval of its Prometheus's being stopped can be named until it is retired. So can one that only a much slower collector had been failing to scrape, as it could before: that was 152 of about 1,000 such runs in simulated time, and 214 before, when another 244 were clean and wrong.
