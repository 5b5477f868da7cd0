# A pushed series with no up that ends in the millisecond in which any pushed target begins to fail is named (open)

**How it showed.** A producer without an `up` marked a series stale just as an unrelated target began to fail. It was named as failing until it was retired, and held against coverage for 15 minutes.
If scrapes are spread evenly, that befalls one such ending in 1,000 for each target that begins to fail in a second: 1% while 400 targets flap at 15 s, and half of those in the 15 s in which 10,000 go dark. Senders that round their timestamps meet it far more often.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The time is [all that connects](pushgateway-failure-through-two-gateways.md) a Pushgateway's `up` with its series. For a failure that begins out of turn, [the time of the scrape before](pushgateway-failure-at-a-new-address.md) counts too.

**At first.** In part. Shards now also publish when their targets recover. Once all that began to fail at that time have, a server tells the marker's shard, and the series ends as one with an `up` of its own does: it is named for 5 more minutes, and counts against no group. Another failure of that time that turns up later undoes this.
Servers also no longer connect a marker that comes beside a value of the same producer, job and time, since a scrape that fails marks all of its series.
No fix is possible while the failure lasts: a Pushgateway that fails sends the same, and a sum without its series would be clean. Labels cannot narrow it, as `honor_labels` and relabeling may replace any. The naming still lasts until retirement if the failure lasts over two hours, or its zeros came late or from a standby.

**Why it stays.** Servers now [relay a target's turns](../ending-on-proof.md) in place of verdicts, but the time is still the only link. Requiring earlier turns in common would leave a Pushgateway clean whose earlier `up` was lost, or had other labels.

**Test.** `TestAnEndingInTheMillisecondOfAFailureIsNamedLikeAPushgatewaysSeries` has the twins.

**Cost.** It takes format 5, in which a server's push may say how long such a failure has lasted.

**Open again.** It was listed as a limit, but [a second reading](../changed-checks-7.md#limits-whose-proof-does-not-hold) found that no twin covers all of it.
