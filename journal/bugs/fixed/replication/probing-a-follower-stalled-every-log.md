# Probing a follower stalled every log

**How it showed.** On crowded cores, a server came back with an empty folder. No append then succeeded on any shard for over 40 s, though the other two were healthy. Pages came a minute late, and so some were [repeated](../../../limits/two-episodes-share-one-page.md).
That was so in 3 of 20 runs of `TestTheWebhookHearsEveryBeatOnceWhileServersFail`, five to eight at a time on three cores.

**Found by.** A developer who was looking for [another stall](../summaries/learning-kept-a-server-unready.md). Three dumps of the leader's goroutines had it reading old entries from disk under the log's lock, for an answer to a heartbeat.

**Cause.** Until a follower has acknowledged an append, Raft sends that again for each answer to a heartbeat. Each took up to 256 reads. Once they took longer than the heartbeats of all streams were apart, the answers queued up.
The acknowledgement that would have ended it was behind them, and the healthy follower's messages had to take turns with them.

**Fix.** Such a probe has one entry. The rest follows its acknowledgement, as before. Making a read cheaper would only have moved the load at which this begins, and a cold disk would still reach it.

**Test.** `TestALeaderReadsWhatASlowFollowerLacksAboutOnce`. For some 1,050 entries, the leaders had made 12,853 to 22,936 reads.
The test on real processes then passed 14 times of 14, seven at a time on those cores, and its latest page took 12.3 s.
