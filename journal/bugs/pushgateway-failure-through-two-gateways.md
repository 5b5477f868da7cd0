# A Pushgateway's failure is clean if its up and its markers go through different gateways (open)

**How it showed.** Behind a load balancer, a Prometheus's queues reach different gateways. The series of a Pushgateway that could not be scraped then seem to have ended, and a sum without them is clean.

**Cause.** The series and their `up` are different producers, mostly in different shards. Only [a gateway that sees both](pushgateway-failure.md) within 5 minutes can connect them, and only for a sender that may write any producer.

**Fix.** None. A shard sees just markers, and a producer that marks all its series stale has retired, as the interface says. Naming every such producer would name each pod that is scaled away. The other way is to tell every shard of every target that begins to fail. Among 40,000 targets some fail in most milliseconds of an incident, so unrelated endings would be named for a day.

**Test.** `TestAFailureIsToldThoughItsUpGoesThroughAnotherGateway`, which is expected to fail.
