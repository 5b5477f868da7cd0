# A team's rules have no budget of cores (open)

**How it showed.** One team's rules filled a shard's summaries, which closed those of every other team's dashboards and new rules. And all rules waited in one line for a worker.

**Found by.** The project's own developers.

**Cause.** Rules go before everything else, and neither the ruler's queues nor the summaries knew whose a rule was.

**Fix,** in part. Each team has its own line, and a free worker goes to the line that has the fewest. In a full shard, a team that is within an equal share takes room from those that are over theirs, and loses none to them.
A fixed share was rejected, since it would slow a cluster with one large team.

**What is left.** On three cores, one team loaded 1,500 rules over `x[20m:5s]` of 1,000 series. Twenty small rules of another then all fired only after 29 and 66 s, and after 65 s without the fix. Its queries were answered, in up to 4 s.
Four fifths of the time went to computing the first team's summaries, and most workers waited for those. A rule's view is never shed for its cost.

Three fixes were built, and none was kept. Each ran once on a busy machine, while the small rules were made to fire, resolve and fire again.

| what was tried | seconds until all had followed |
| --- | --- |
| Shed the rules' views of a team that is over an equal share of the cores, as soon as their costs are known | 14, 46, over 28 |
| Give each team half a second of new steps at a time | 17, 16, over 36 |
| Both | 15, 40, over 19 |

With the first, the shed rules moved to raw samples, and 16 of the ruler's workers waited for a turn there. With the second, 16 waited for late summaries. Filling history took 40 and 65% of the time.
So the ruler's workers, the turns at raw samples and the filling of history probably all have to be shared by team too.

**Test.** `TestOneTeamsSlowRulesHoldUpNoneOfAnothers` and `TestOneTeamsRulesLeaveAnothersSummariesTheirShare`. `TestOneTeamsRulesLeaveAnothersSomeCores` is expected to fail.
