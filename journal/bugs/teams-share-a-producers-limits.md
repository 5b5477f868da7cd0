# Teams share a producer's limits, and their rules have no budget (open)

**How it showed.** One team wrote its own series under another's `instance`, up to that producer's limit. The other's new series were then refused.
By reading, the evaluation of a team's rules and the memory of its summaries count against no limit of its own.

**Found by.** The project's own developers.

**Cause.** A producer is known by one label, whatever teams its series belong to. A view may serve several teams.

**Fix,** in part. At a producer's limit, the series of the largest other team are left out of the count. A whole limit for each team would let one host's token take as many limits as there are teams.
Two teams together can still use up a third's room, and so can one that fills the host's other ports. Nothing has been tried for rules and summaries.

**Cost.** A shared producer can have twice its limits.

**Test.** `TestATeamCannotUseUpTheLimitOfAnothersProducer` and `TestNoTeamUsesUpAProducersLimitsAndAllTogetherOnlyDoubleThem`. `TestATeamCannotUseUpTheLimitOfAnothersHost` is expected to fail. Nothing tests the rules' part.
