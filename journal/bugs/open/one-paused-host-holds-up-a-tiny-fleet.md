# In a fleet of one or two collectors, one that was paused with the servers can keep them refusing (open)

**How it showed.** In simulated time, three servers and one of two hosts were paused for an hour. The servers' clocks were then corrected, and that host's was not. The servers refused queries and samples with 503 until its collector was restarted.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Half of the collectors are [behind the jump](../fixed/clocks/a-jump-of-the-servers-alone-was-followed.md). A gateway is too if it was paused, and the only pusher that still sends new samples has kept the old time.

**Fix.** None. Take instead servers that share a machine or a time source with one collector, and are stepped an hour ahead by mistake, while the other host is right. Every clock and message is the same in both, and in both just one time source is wrong. To follow in both would date the second's scrapes an hour late, page for its pushers, and stop it for an hour once it is corrected. To refuse in both loses nothing, pages `VouchTimeUnknown` with the reason, and ends as soon as either clock is right or the collector is restarted.

**Test.** `TestOneOfTwoHostsThatKeptItsTimeIsBelievedLikeOneThatIsRight` in `internal/clock` shows that the readings are the same, and that both are refused.

**Open again.** It was listed as a limit, but [a second reading](../../checks/changed-checks-7.md#limits-whose-proof-does-not-hold) found that no twin covers all of it. A write token can pass for eight collectors from each address, and [a fix for that](../fixed/access/a-write-token-was-believed.md) was undone. `TestAWriteTokenHasOneVoiceAtAnAddress` is expected to fail.
That test's messages are also those of a hundred right collectors behind one address, with the chart's one token, while the servers and two machines are stepped by mistake. To follow there saves samples an hour ahead, and to refuse here loses nothing. Only a token for each host tells the two apart.
