# Two senders of one counter can still fake a reset, if the shard cannot tell that there are two (open)

**How it showed.** Two Prometheus servers without a replica label push one target, and their scrapes overlap. The later sample has the older value, and a clean `rate` adds the counter's whole value.

**Found by.** A developer, in fixing [the same for pairs and collectors](two-senders-faked-a-counter-reset.md).

**Cause.** Remote write does not say who sends it.

**Fix.** At first none. Holding every push against a collector's samples was tried, and the simulation showed it to drop true samples beside a stray one. Between two unlabelled pushers it would drop what a single sender has sent, and every gauge that falls for the first time would lose samples.
Now a counter's fall is [named as a conflict](../publishing.md#senders-that-are-no-rivals) while its `up` keeps no single schedule. What is left looks just like one sender: two that are half an interval apart, or a counter of no known type.

**Test.** `TestTwoUnlabelledPushersFakeNoCounterReset`.

**Open again.** It was listed as a limit, but [a second reading](../changed-checks-7.md#limits-whose-proof-does-not-hold) found that no twin covers all of it.
