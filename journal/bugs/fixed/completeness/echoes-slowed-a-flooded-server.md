# The wait for a peer's echo slowed a server that was flooded, or had many rules

**How it showed.** After [each query began to check its leases with a peer](../clocks/a-pause-of-both-clocks-outstayed-the-lease.md), `alerts-flood` had a p99 of 157 ms in a traced run, against a limit of 100. And of the steps of 20,000 rules, only 43% were decided within a second. It was in no release.

**Found by.** The project's own tests or fault scenarios.

**Cause.** Every query of the flood waited for an echo before it was refused, and each echo woke all of them, so that hundreds were in line for a core at once. A query that was answered waited for two echoes in turn, for the rules and for the shards. The few workers that decide rules waited anew for each.

**Fix.** A new text is screened before the rules are confirmed. The shards go by the time at which the request came, so the echo for the rules does for them too. A rule's step goes by the time at which it was found ready.

**Test.** `TestAFloodWaitsForNoPeerAndOtherQueriesForOne` in `internal/query`, and `TestOneEchoDoesForAllOfAQuery` in `storage/store`, and `TestRulesThatAreReadyTogetherWaitForOneEcho` in `ruler`.

**Cost.** A query on a recorded name has a second, small entry in the cache of parsed queries.
