# The cluster's own outage counted as a host's downtime

**How it showed.** After an outage of 90 s, an agent retried 25 s later. `up == 0` with `for: 1m` paged for it, though all its samples were 1.

**Found by.** The outside review of 0.2.

**Cause.** The zeros of `up` began 30 s after the last sample, and rules that caught up read them at the steps of the outage.

**Fix.** The roster keeps the last 64 times at which its shard took no samples. Zeros that had not begun before one begin 30 s after it. A host that was down before stays down. So it is with `vouch_producer_absent` and `vouch_producer_up`, which at first still paged for a sender that took over 10 s to try again.

**Test.** `TestOurOwnOutageIsNoHostsDowntime` and `TestASenderThatTriesAgainSoonAfterOurOutageIsNotDead` in `internal/ruler`.

**Cost.** A host that dies in an outage pages 30 s after its end. Checkpoints and deltas carry the outages in format 5.
