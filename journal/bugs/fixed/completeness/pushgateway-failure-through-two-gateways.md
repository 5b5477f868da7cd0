# A Pushgateway's failure was clean if its up and its markers went through different gateways

**How it showed.** Behind a load balancer, a Prometheus's queues reach different gateways. The series of a Pushgateway that could not be scraped then seemed to have ended, and a sum without them was clean for good.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The series and their `up` are different producers, mostly in different shards. Only [a gateway that saw both](pushgateway-failure.md) within 5 minutes could connect them.

**Fix.** Each shard publishes the times at which its pushed targets began to fail, so every server has them all, and lists the pushed markers of series that have no `up`. Five times a second a server looks for a time in both, and tells the marker's shard through its log, as a gateway would. The two may come in any order, up to two hours apart. [Until both have come](../../../limits/pushgateway-failure-before-its-up.md), the marker is an ending.

**Test.** `TestAFailureIsToldThoughItsUpGoesThroughAnotherGateway` and `TestAPushgatewaysFailureIsNamedThroughTwoGateways`.

**Cost.** It takes format 5, and a shard keeps 16,384 of each. A pushed series with no `up` of its own that ends in the very millisecond in which any pushed target begins to fail is [named as failing](an-ending-in-the-millisecond-of-a-failure.md) until that target recovers. That held only within one gateway, and now holds across the fleet.
