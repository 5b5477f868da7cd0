# A pusher with a long interval held the watermark back after a long outage

**How it showed.** The cluster had been suspended for 19 minutes. 15 s later a query was refused as `stale`, with a watermark 13 minutes old, though no host was due.

**Found by.** The simulation, in seed 40000689.

**Cause.** A sender is sealed at most 6 minutes ahead, and a timer moves that on if its interval is longer. After an outage all timers wait for senders to catch up, and this one waited with them.

**Fix.** A sender is reviewed as soon as the log's time has passed such a seal.

**Test.** `TestASlowPusherHoldsNoAnswerBackAfterALongOutage` in `tools/sim`.

**Cost.** One more comparison when a sender's timers are looked at.
