# A wrong jump of the servers' clocks was followed, though every sender knew better

**How it showed.** The servers' clocks were an hour ahead for two minutes, and the hosts' were right. The cluster followed after one. When they were corrected, it refused queries and samples for the hour, and no rule paged.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Only servers were asked, and among themselves they cannot tell a wrong jump from a pause, or from slow clocks that are put right.

**Fix.** Collectors are witnesses. Each request has the cluster's time as it has run on in the collector, or the collector's wall clock if that is later, or what its pushers' timestamps show. Servers share their counts, and do not follow a jump while half of the witnesses are over a minute behind it. They stay in doubt, so that a collector can stop the cluster during a jump but never have a stale answer pass. A host's token has one voice. [What is left](../../../limits/a-wrong-jump-that-was-followed.md) is a jump that the collectors share.

**Test.** `TestAJumpThatTheCollectorsDoNotShareIsNeverFollowed`, `TestTimelyPushesOutweighAGatewayThatHasJumpedWithTheServers` and `TestARightJumpIsFollowedWithCollectorsToo` in `internal/clock`, and `TestSendersSpeakAgainstAJumpOfAllServers` in `tools/clocks`.

**Cost.** If a whole fleet was over a minute slow and the servers are put right first, they refuse until most collectors are right too, and `VouchTimeUnknown` says so. Servers that were paused together with their gateways may wait 25 s longer. Requests have a new header, and the servers' readings a new field, which older builds ignore.
