# A Pushgateway's failure was clean under a team's token

**How it showed.** A Prometheus with a team's token scraped two targets under `honor_labels`. When one failed, the sum was a clean 10 for 20. With the cluster's token it was named.

**Found by.** A developer, by reading and then on real processes.

**Cause.** A team's batches were [confined like a host's](a-hosts-failures-named-other-producers.md), so no `up` of theirs spoke for another producer's series.

**Fix.** The scrapes of a confined pusher's target reach the confined pushers of its team's series, and nobody else. Trusting a team like the cluster's token would have let it have others' endings named.

**Cost.** A host's token that pushes a team's labels counts as that team here.

**Test.** `TestATeamsPushgatewayFailsOnlyItsOwnTeamsSeries`.
