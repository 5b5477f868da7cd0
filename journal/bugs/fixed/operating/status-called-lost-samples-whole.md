# The status called every replica whole while samples were lost

**How it showed.** Samples were damaged on every replica, and queries for them were refused. `vouch status` said "every replica is whole", and warned of nothing. So it did with all files of archives lost.

**Found by.** An independent tester.

**Cause.** To the placement, a replica is whole if it lacks nothing that another could give it. The command printed that word, and never looked at what was lost. Nor did the web page's Cluster tab.

**Fix.** Both read every server's own report, since the one that is asked may not own the shard, and name the loss with its entry in the runbook. `vouch backup` named the wrong entry for lost files of archives, and now names the right one.
The cluster still counts as settled, or `vouch status --wait` would hold up every restart until the samples had expired.

**Cost.** One more request, which takes up to 2 s while a server is frozen.

**Test.** `TestStatusCallsNothingWholeThatAnyServerHasLost`, and `TestTheClusterTabsHeadlineTellsTheWorstTrouble` in Chromium.
