# Learning kept a server from becoming ready

**How it showed.** In three of five runs of `tools/alerts -long` on a busy machine, a restarted server was still `backfilling` after two minutes.

**Found by.** The author of [another fix](../alerts/a-woken-server-paged-twice.md).

**Cause.** A server was ready once no shard had an unfilled view, all at one moment. That test's one-off queries repeat by chance, so a new plan comes every few seconds, each with views to fill.
A log of each look showed servers that had all their first views, and waited only for later ones. Where filling a view takes longer than learning the next, that lasts until the limit of 30 minutes.

**What was not shown.** The two minutes did not come again in 20 runs: the longest wait for views was 7 s. So this is a cause that was seen at work, and perhaps not the only one.

**Fix.** A replica waits for the views of the plan that it found, and for declared ones. No peer has a view that is learned later any sooner.

**Test.** `TestOnlyTheFirstPlanAndDeclaredViewsKeepAShardWarming`.
