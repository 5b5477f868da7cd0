# A step of all clocks stopped a cluster for as long as one server was dead

**How it showed.** In a test. One server of three is dead, and the time service sets the others' clocks ahead by over 10 s, or their common machine is suspended. Both take that for [a rollback](../replication/a-machine-rolled-back-with-its-memory.md), and wait for the third.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The wait was called off only if the cluster's time had not leapt. But it follows a jump of most clocks.

**Fix.** It is also called off once most servers have shown the same estimate of the time as this one, before that has leapt. They have then all missed the same time, so none was away while this one went on. A peer that was suspended at another moment has another estimate.

**Test.** `TestAStepOfEveryClockThatIsUpIsNoSuspension` in `log/shardlog`.
