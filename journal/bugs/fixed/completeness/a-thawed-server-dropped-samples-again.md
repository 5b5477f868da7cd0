# A thawed server dropped samples again

**How it showed.** A server was paused while a drop was undone. When it woke, all shards acknowledged and discarded the metric for 5 s, under clean answers. A server that was cut off from the control log did so for as long as that lasted.

**Found by.** An independent test that recorded clients' histories.

**Cause.** Each server's ticks list the drops and teams' limits of the policy that it last applied. A shard took them from any list.

**Fix.** A list has the stamps of the policy's last change and of the last control record that its server applied. A shard ignores the drops and limits of a list that is older than a change it has heard of, and takes just those of any other. So an undone drop also ends at once, and not after 5 s.
Positions would not do as versions: `vouch recover` can lose the last change, and a shard would then keep its drops for good. A stamp follows the time, so the first record after the recovery makes lists count again.

**Cost.** About 60 bytes in each tick.

**Test.** `TestAServerThatHasMissedAChangeOfPolicyDoesNotUndoIt`.
