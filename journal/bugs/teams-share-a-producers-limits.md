# Teams share a producer's limits, and their rules have no budget (open)

**How it showed.** One team writes its own series under another's `instance`, up to that producer's limit. The other's new series are then refused.
By reading, the evaluation of a team's rules and the memory of its summaries count against no limit of its own.

**Found by.** The project's own developers.

**Cause.** A producer is known by one label, whatever teams its series belong to. A view may serve several teams.

**Fix.** None has been tried. The roster would have to count each producer's series and label bytes by team.

**Test.** `TestATeamCannotUseUpTheLimitOfAnothersProducer` in `tools/e2e` is expected to fail. Nothing tests the rules' part.
