# A recording rule on `__sender__` missed a standby's backlog

**How it showed.** After the standby had caught up, the recorded name gave 5 from summaries and 10 from raw samples, at one cut.

**Found by.** An independent test of the core.

**Cause.** A sender's sample that is not published is no revision. The cache of plain queries knew that. Rules' steps, and queries that read a rule, were kept all the same.

**Fix.** Neither is kept if a selector behind it has that label. The first attempt still kept graphs, as an independent test showed.

**Cost.** Such a rule is evaluated whenever it is read. One that also reads itself took 2 to 7 s.

**Test.** `TestARuleOnSendersFollowsAStandbysBacklog`.
