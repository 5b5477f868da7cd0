# A server whose clocks had both stood still answered without acknowledged samples

**How it showed.** A hypervisor pauses a machine, and stops its wall clock as well as its monotonic one. The others acknowledge a late sample or a rule without it. When it wakes, it gives clean answers that lack them, for up to 1.5 s.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Nothing on the machine shows that time has passed, so its leases seem to hold. Only `--barrier-reads` asked anybody else.

**Fix.** Each query waits for a peer's echo of a heartbeat that was sent after the query began. The echo shows whether contact was broken, and the peer's clock in it bounds how old the lease can be, so shorter pauses count too. Waiting queries share one question, which goes to two peers, and the first answer will do. Unlike a barrier it needs no disk, no leader and no shard that has caught up, so queries still last through an election. The lease on the rules is checked in the same way. [Two machines that are paused together](two-machines-paused-together.md) can still vouch for each other.

**Test.** `TestNoPauseOfAllClocksLetsALeaseOutlastItsTerm` in `storage/lease`, `TestANodeThatNoPeerAnswersTrustsNoLease` in `storage/store` and `TestALeaseOnTheRulesEndsWithAPauseThatOnlyOthersCanSee` in `ruler`.

**Cost.** A round trip to the nearest peer for each query, from format 5 on. On loopback and a very busy machine `BenchmarkShards` has 0.8 ms for one, against 50 ns before and 2.2 ms for a barrier. A server that is cut off stops answering at once, and not after 1.5 s.
