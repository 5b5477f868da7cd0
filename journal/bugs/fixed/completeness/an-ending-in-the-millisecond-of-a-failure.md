# A pushed series with no up that ends in the millisecond in which any pushed target begins to fail is named

**How it showed.** A producer without an `up` marked a series stale just as an unrelated target began to fail. It was named as failing until it was retired, and held against coverage for 15 minutes.
If scrapes are spread evenly, that befalls one such ending in 1,000 for each target that begins to fail in a second: 1% while 400 targets flap at 15 s, and half of those in the 15 s in which 10,000 go dark. Senders that round their timestamps meet it far more often.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The time is [all that connects](pushgateway-failure-through-two-gateways.md) a Pushgateway's `up` with its series. For a failure that begins out of turn, [the time of the scrape before](pushgateway-failure-at-a-new-address.md) counts too.

**At first.** In part. Shards now also publish when their targets recover. Once all that began to fail at that time have, a server tells the marker's shard, and the series ends as one with an `up` of its own does: it is named for 5 more minutes, and counts against no group. Another failure of that time that turns up later undoes this.
Servers also no longer connect a marker that comes beside a value of the same producer, job and time, since a scrape that fails marks all of its series.
No fix is possible while the failure lasts: a Pushgateway that fails sends the same, and a sum without its series would be clean. Labels cannot narrow it, as `honor_labels` and relabeling may replace any. The naming still lasts until retirement if the failure lasts over two hours, or its zeros came late or from a standby.

**Fix.** A target's failure is no longer [relayed](../../../decisions/completeness/ending-on-proof.md) if its last good scrape stated no more samples than its own producer has. That is so for an ordinary target of a Prometheus.

**Limit.** For a target that states more, or no count, the time is still the only link. Its other samples may have been dropped by `write_relabel_configs`, or be the very series that has ended. Earlier turns in common cannot be required: a target with its own timestamps has none, and with `track_timestamps_staleness` its markers still have the time of the failed scrape.

**Test.** `TestAnEndingBesideAFailingTargetThatHadOnlyItsOwnSeriesIsClean`. `TestAnEndingBesideAFailingTargetThatStatesMoreSeriesIsNamedLikeOneOfThose` has the twins, with and without turns in common, and `TestAnEndingInTheMillisecondOfAFailureIsNamedLikeAPushgatewaysSeries` those with no earlier `up`.
