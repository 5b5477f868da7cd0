# A flood of short-lived producers passed the memory flag

**How it showed.** With 10,000 new pods a second and `--memory 512MiB`, a server peaked at 588 to 634 MiB. `7b64f192` reached 565 MiB in one run, which is just over the tenth too.

**Found by.** An independent run of the earlier reproductions.

**Cause.** A producer was counted only once a collection had measured it, and shards heard of that a tick later. By then 12,000 more had come, at 6 KiB each. The reserve took each for 300 bytes.
And each grew by 1.5 KiB as it fell silent, which nothing can refuse. Producers have grown a little since 0.4, which was just at the limit.

**Fix.** Each server's ticks give a shard room for new producers, by half of the memory that is left. Beyond it a batch is `Busy`, so nothing is lost if the server turns out to have room.
The reserve counts 8 KiB for a producer, and 2 KiB are set aside for each one's leaving. The room alone gave 581 MiB, and all together 477.

**Cost.** A server of 512 MiB takes 32,000 such pods, not 48,000. Of 40,000 steady hosts with two series each, which used to fit, it refuses 6,000. A fleet that needs over half of the free memory takes a few more seconds to join.

**Test.** `TestNewProducersAreChargedBeforeTheHeapShowsThem`.
