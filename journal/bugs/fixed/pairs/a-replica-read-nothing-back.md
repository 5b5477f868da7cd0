# One Prometheus of a pair read nothing by remote read

**How it showed.** The reply was empty, with no error.

**Found by.** An independent tester, on real processes.

**Cause.** Prometheus adds its external labels as matchers, and Vouch has not saved the replica label.

**Fix.** Such a matcher also selects what that replica has sent. A gateway tells the server which labels those are.

## The first fix made replicas count twice

It let the matcher pass any series without the label. An independent test with real Prometheus servers then saw a standby count 20 scrapes for 10, and each of two shards record the whole fleet's total, so that the sum was a clean 100 for 50.
The matcher now selects that replica as a sender, and the reply lacks the labels that Vouch has added. `TestAReplicaReadsBackJustWhatItHasSent` shows it, in place of a case that had pinned the first fix. Such a read takes two look-ups.
