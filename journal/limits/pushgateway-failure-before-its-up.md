# A Pushgateway's failure is clean until its up has arrived (a limit)

**How it showed.** A Prometheus sends the stale markers of a failed scrape by one queue and its `up` by another, mostly up to 5 s apart. If the markers come first and their series have another `instance` than the `up`, a sum without them is clean until the `up` has come, and for a fraction of a second more. Later answers about that time [name them](../bugs/fixed/completeness/pushgateway-failure-through-two-gateways.md).

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Until then the cluster has seen only a producer that has no `up` mark its series stale, which the interface calls an ending.

**At first.** None is possible. A pod of a sender without any `up` that is scaled away leaves the same requests, and the `up` may take any time. Naming both would name every such pod, and waiting for an `up` that never comes would hold up every answer at each ending.

**Fix.** The two cases do differ: every earlier sample of the one shared its timestamp with an `up`. So [a lane is bound to that target while it is healthy](../decisions/completeness/ending-on-proof.md#targets-whose-series-are-elsewhere), and only a bound lane's markers wait.

At first that took two timestamps and a count. Now one timestamp binds, since two targets that share one mostly share the next too. A first scrape binds once it has failed to meet its count for 7.5 s, and any pushed target that states no count may have series elsewhere.
Neither one timestamp nor a target without a count binds on whole seconds, where unrelated pushers met in a test. That test also showed that a turn relayed to a retired producer dated its retirement back, which made its outage clean.
To hold every marker without an `up` for 10 s was tried, and undone: each ending of such a sender held up the watermark, and three tests showed it.

**What is left.** If no `up` of the target has come, the series' sender looks like one that has none. Short intervals and whole seconds [took a second fix](../bugs/fixed/completeness/a-pushgateway-that-is-not-bound-yet.md), and whole seconds without a count are a limit.

**Test.** `TestAFailureIsNamedBeforeAnothersUpHasCome` and `TestAPushgatewaysFailureIsNotCleanFromItsFirstScrapeOn`. `TestAPushgatewayWhoseUpHasNeverComeEndsLikeASenderWithoutOne` has the twins.

**Why not the safe answer.** With no `up`, each ending of any sender that has none would be named. On whole seconds, any two timers share their timestamps, so unrelated pushers would be named for each other's failures.
Letting whole seconds bind was tried. If turns are relayed while the target is healthy, answers then wait for 10 s and name the failure. But a job that ended with its own markers was named for the next five minutes, because an unrelated pusher with an `up` had fallen silent before.
To bind by address has not been tried. It would not tell apart the pushers behind one proxy.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. The sender marked the series stale, so its own answer lacks them too. Its twin holds while no up has ever come.
