# A team's refused `up` made its target's failure clean

**How it showed.** A Prometheus pushed with a team's token. Its exporters' samples carried the team's label themselves, so their `up` lacked it, and was refused. When one failed, the sum was a clean 10 for 20.

**Found by.** An independent tester, on real processes.

**Cause.** Stale markers from a sender with no `up` look like an ending.

**Fix.** The gateway still refuses that `up`, but tells its outcomes to the producer's lane, as servers do for a Pushgateway's. Giving it the team's labels would have saved a series that nobody sent, and a team with a pattern has no such labels.

**Cost.** One more small batch for each such target in a push.

**Test.** `TestAFailureIsNamedThoughATeamMayNotWriteItsUp`.

**A Pushgateway's series were left out.** An independent tester found that the outcomes reached only the `up`'s own producer. Series under other instances passed for ended, so at `--max-series` they lost their room for good.
The shard now relays those outcomes to that team's lanes. A flag of format 7 tells them from relayed ones. `TestAPushgatewaysRefusedUpSpeaksForItsTeamsSeries` shows it.

**A false page that the fix caused.** The same tester found that `HostDead` paged for a failed scrape, since no series of the producer was on time.
A failed scrape now keeps it live until the next is overdue, as a saved `up` does. `TestAProducerIsLiveForAsLongAsItsRefusedUpComes` shows it. [One side effect is open](../ingest/a-refused-count-proves-no-ending.md).
