# The example rules missed hosts that died behind a central collector

**How it showed.** In the guide's own setup, a whole depot died, and nothing paged in two minutes.

**Found by.** Independent testers, on real processes.

**Cause.** A collector that records `up` as 0 is heard from, and `fleet.yml` had no rule on `up`.

**Fix.** It has `HostFailing` and `DepotFailing`, which leave silent hosts to the other two. Counting a failing host as absent would have changed what users' rules on `vouch_producer_up` mean.

**Test.** `TestTheExampleRulesPageForHostsThatDieBehindALiveScraper` in `internal/ruler`.
