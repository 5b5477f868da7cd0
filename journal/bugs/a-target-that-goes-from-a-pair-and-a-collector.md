# A target that goes while a pair of Prometheus servers and a collector all scrape it can stay in clean answers (open)

**How it showed.** With two real Prometheus servers and a collector, 3 and 1 of 40 pods that had gone were still a clean 1 after 50 s, in 2 of 7 runs. With one Prometheus it was none in 6 runs, but for 2 of 336 hosts whose slower collector had just failed to scrape them.

**Found by.** A tester of [the fix for one Prometheus](a-target-that-goes-during-a-move.md).

**Cause.** It is not known. Both replicas share the note that the pusher has let a series go, so one's value may undo the other's marker.

**Fix.** None has been tried.

**Test.** There is none. Over 2,000 orders of the three senders' last scrapes and markers did not show it in simulated time.
