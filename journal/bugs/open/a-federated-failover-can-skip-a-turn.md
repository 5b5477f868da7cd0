# A federated pair's failover can skip a turn (open)

**How it showed.** A pair scrapes every 20 s, 12 s apart, and is federated every 5 s. The leader dies late in its turn. One step is 32 s, and nothing is named.

**Found by.** A developer, in repairing [the fix of changed answers](../fixed/pairs/a-federated-failover-changed-clean-answers.md), on the collector's and the shard's code with a fake clock. That fix brought it.

**Cause.** By the time that the lead has run out, the seal has passed the other server's sample. To save it would change a clean answer, as it did in 0.6.

**Fix.** One was built and undone: the server that comes first in each turn took the lead in calm. It moved series by series, and mixed a healthy host's scrapes. The move has to be decided for a whole scrape.

**Test.** One case of `TestAFailoverOfASlowFederatedSeriesChangesNoCleanAnswer` in `internal/collector/scraper` is expected to fail.
