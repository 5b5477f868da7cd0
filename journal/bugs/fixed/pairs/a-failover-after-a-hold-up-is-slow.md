# A failover just after Vouch has held a pair up takes 20 s

**How it showed.** The cluster kept both replicas waiting for 5 s, and the leader died meanwhile. The standby's scrape was published 20 s after it had arrived. [The promise](../../../../docs/pairs.md) is 7.5 s.

**Found by.** A review of the manual against its earlier promises. It had been changed to allow the 20 s.

**Cause.** A shard hears from the log's ticks that a pair is held up, and never that this has ended. A log that is far behind has few ticks, so `lateDue` lets that word last for 20 s.

**Not fixed.** With 7.5 s, the word lapses between two such ticks, and [the pair's backlog sustains itself](a-backlog-of-pairs-sustains-itself.md). The wait could end 7.5 s after the first tick that no longer lists the pair. That was not tried.

**Fix, later.** [Each turn went to one sender](../../../../docs/pairs.md). The wait counts from the arrival of the standby's whole scrape, and no hold-up renews it.

**Test.** `TestAFailoverIsAsQuickAfterAHoldUp`.
