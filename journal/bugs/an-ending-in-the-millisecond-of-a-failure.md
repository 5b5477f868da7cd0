# A pushed series with no up that ends in the millisecond in which any pushed target begins to fail is named (open)

**How it showed.** A producer without an `up` marked a series stale just as an unrelated target began to fail. It was named as failing until it was retired, and held against coverage for 15 minutes.
If scrapes are spread evenly, that befalls one such ending in 1,000 for each target that begins to fail in a second: 1% while 400 targets flap at 15 s, and half of those in the 15 s in which 10,000 go dark. Senders that round their timestamps meet it far more often.

**Cause.** The time is [all that connects](pushgateway-failure-through-two-gateways.md) a Pushgateway's `up` with its series.

**Fix.** None is possible while the failure lasts: a Pushgateway that fails sends the same, and a sum without its series would be clean. The naming could end when the target recovers, but shards publish only when failures begin.

**Test.** `TestAnEndingThatCoincidesWithAnothersFailureIsNotNamed`, which is expected to fail.
