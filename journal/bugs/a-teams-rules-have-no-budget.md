# A team's rules have no budget of cores (open)

**How it showed.** One team's rules filled a shard's summaries, which closed those of every other team's dashboards and new rules. And all rules waited in one line for a worker.

**Found by.** The project's own developers.

**Cause.** Rules go before everything else, and neither the ruler's queues nor the summaries knew whose a rule was.

**Fix,** in part. Each team has its own line, and a free worker goes to the line that has the fewest. In a full shard, a team that is within an equal share takes room from those that are over theirs, and loses none to them.
A fixed share was rejected, since it would slow a cluster with one large team.

**What is left.** On three cores, one team loaded 1,500 rules over `x[20m:5s]` of 1,000 series. Twenty small rules of another then all fired only after 29 and 66 s, and after 65 s without the fix. Its queries were answered, in up to 4 s.
Four fifths of the time went to computing the first team's summaries, and most workers waited for those. A rule's view is never shed for its cost. Shedding those of a team that is over its share has not been tried.

**Test.** `TestOneTeamsSlowRulesHoldUpNoneOfAnothers` and `TestOneTeamsRulesLeaveAnothersSummariesTheirShare`. `TestOneTeamsRulesLeaveAnothersSomeCores` is expected to fail.
