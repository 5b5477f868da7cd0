# A Pushgateway's failure is clean until its up has arrived

**How it showed.** A Prometheus sends the stale markers of a failed scrape by one queue and its `up` by another, mostly up to 5 s apart. If the markers come first and their series have another `instance` than the `up`, a sum without them is clean until the `up` has come, and for a fraction of a second more. Later answers about that time [name them](pushgateway-failure-through-two-gateways.md).

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Until then the cluster has seen only a producer that has no `up` mark its series stale, which the interface calls an ending.

**At first.** None is possible. A pod of a sender without any `up` that is scaled away leaves the same requests, and the `up` may take any time. Naming both would name every such pod, and waiting for an `up` that never comes would hold up every answer at each ending.

**Fix.** The two cases do differ: every earlier sample of the one shared its timestamp with an `up`. So [a lane is bound to that target while it is healthy](../ending-on-proof.md#targets-whose-series-are-elsewhere), and only a bound lane's markers wait. In a lane's first two scrapes, or if its sender drops `scrape_samples_post_metric_relabeling`, the failure is still named only once the `up` has come.

**Test.** `TestAFailureIsNamedBeforeAnothersUpHasCome`.
