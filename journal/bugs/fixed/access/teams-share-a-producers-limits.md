# Teams could use up a producer's limits for another

**How it showed.** One team wrote its own series under another's `instance`, up to that producer's limit, or under that host's other ports. The other's new series were then refused.

**Found by.** The project's own developers.

**Cause.** A producer is known by one label, whatever teams its series belong to.

**Fix.** At a producer's limit, the series of the largest other team are left out of the count. That alone let two teams use up a third's room, and did nothing for a host's ports.
So each team also has a reserve in each host and shard: an equal part of a quarter of the limits. With 50 teams that is about 1,000 series. A whole limit for each team would let one host's token take as many limits as there are teams.

**Cost.** A shared producer can have 2.25 times its limits. Each new series is matched against the teams.

**Test.** `TestATeamCannotUseUpTheLimitOfAnothersProducer`, `TestNoTeamsUseUpAProducersLimitsAndAllTogetherAboutDoubleThem` and `TestATeamCannotUseUpTheLimitOfAnothersHost`.
