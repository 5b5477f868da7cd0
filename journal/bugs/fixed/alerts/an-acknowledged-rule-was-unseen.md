# A server answered by rules that an acknowledged edit had replaced

**How it showed.** One server acknowledged a rule file. Another, which was a moment behind or had been paused, gave a clean and empty answer for the recorded name.

**Found by.** The outside review of 0.2.

**Cause.** Leases covered only the shards. A query was expanded by whatever its server had applied of the alerts' log, however old.

**Fix.** A server holds a lease of 1.5 s on its rules, from a time at which half of the servers had no later edit than it has. That rides on the probes that servers already send each other, so queries outlive the alerts' log. An edit is acknowledged once every server has it, or a whole lease after a majority had it. A server that hears from too few renews its lease through the log, or refuses.

**Test.** `TestNoServerAnswersByRulesThatAnAcknowledgedEditHasReplaced`, `TestAnEditThatAMajorityLacksIsNotAcknowledged` and `TestQueriesDoNotNeedTheAlertsLogWhileMostServersAreInTouch`, and on real processes `TestAServerThatWasFrozenDoesNotAnswerByTheOldRules`.

**Cost.** An edit takes 10 ms longer, or 1.75 s while a server is down, and is not acknowledged without a majority of the servers. A server that can reach neither half of the servers nor the alerts' log refuses queries even on a healthy shard. With `--barrier-reads`, a query also waits for that log. The reply to a probe has a new field.

That refusal cannot be avoided. Such a server sees the same whether the others are dead, or alive behind a partition with a majority and the alerts' log. If they are alive, they may record any name, so either it refuses or they must not acknowledge. The second would keep rules from being changed for as long as any shard has lost two servers, which is just when they are needed. A reader who wants the answer all the same has `unconfirmed=allow`.
