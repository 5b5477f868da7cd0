# A target that a collector and only one of a pair let go is clean and absent for up to an interval

**How it showed.** A collector and a pair of Prometheus servers had one healthy target. The collector and one replica dropped it, and the other replica scraped it for three more intervals. The target was clean and absent for up to an interval, and stayed so in the history, in 18 of 64 cases. It also showed when all three dropped it together and one replica was 5 s late. Without the collector, or when the pair acted as one, none of 128 had a hole. Unlike [the hole that one of a pair leaves alone](one-of-a-pair-ends-a-series.md), this one is never named.

At an interval of 5 s it has become commoner: 10 of 32, where `79cd8899` had none. At 15 s that build has it as often. `e4d012a` had it in 27 of 32.

**Found by.** A tester of the last fixes.

**Cause.** This is from reading, and is not proved. The roster keeps one word of the pusher for both replicas. After the first replica's marker, `endsBoth` lets the collector's marker through with no wait, though the other replica's last word was a value. It is presumably commoner because a collector now ends a removed target sooner.

**At first.** None was tried, for lack of time. One to try is not to take the pusher for gone while a standby covers the series.

**Fix.** Each sender has a lane, and no stale marker is published while a lane still has the series.

**Test.** `TestATargetThatACollectorAndOneOfAPairLetGoIsNeverCleanAndAbsent`.
