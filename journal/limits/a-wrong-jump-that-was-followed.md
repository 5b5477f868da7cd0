# A cluster that has followed a jump of all the fleet's clocks stops once they are right (a limit)

**How it showed.** All clocks were an hour ahead for two minutes. The cluster followed them after one. When they were corrected, it refused queries and samples with 503 for the hour, and paged `VouchTimeUnknown`. Nothing was deleted, and senders kept their samples.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The cluster has certified answers, declared producers absent and decided rules' steps up to the time that it reached, and its logs' times never go back.

**Fix.** A jump is [no longer followed if the collectors do not share it](../bugs/fixed/clocks/a-jump-of-the-servers-alone-was-followed.md). It still is if most do, or if most cannot tell: none is sending, they have just started or are of version 0.2, or they are gateways whose clocks have jumped too and whose senders only repeat the push that was refused.

No rule does better at the time. Take a fleet whose clocks are all stepped an hour ahead by mistake, and one that was an hour slow, or paused for an hour, and is put right. Every wall clock, monotonic clock and message is the same in both until the first is corrected, which may be after any wait. To refuse in both stops the second for good, though all its clocks are right. To keep the old time in both certifies the paused one's answers as fresh when they are an hour old.

Nor is there a safe way on afterwards. To stay ahead would date every scrape an hour late, so that a query for the true present got hour-old values, clean. To go back would put new scrapes beneath those that were saved for that hour, where counters run backwards, and change steps that were certified and decided. That needs acknowledged samples to be given up, which is what a restore does, on an operator's word.

**Test.** `TestAWrongJumpOfAllClocksIsFollowedLikeTheEndOfAPause` in `internal/clock` shows that the readings are the same, and that the cluster refuses once its clocks are corrected.
