# A virtual machine that was rolled back with its memory forked the log

**How it showed.** In simulation. C is down while A and B acknowledge. B goes away, A is resumed from a snapshot of the whole machine, and C returns. A and C use the positions again, and B never agrees with them.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A tells a snapshot from a restart by a count in its memory, and that was rolled back too.

**Fix.** To the process, such a return is a long suspension: its wall clock has gained on the monotonic one. After a gain of 10 s it now counts as rebooted, and waits for all the other owners. A clock that is only set ahead looks the same, so the wait is called off once most servers have confirmed that the cluster's time has not leapt. A gain before the server has first learned that time does not count, or a slow clock that kept it from starting could not be put right while another server is down. If the wall clock is rolled back too, the machine is in every bit what it was at the snapshot, when it rightly went on. It would then have to wait whenever one peer leaves and the other returns, which is every rolling restart in which a server dies.

**Test.** `TestAMachineThatIsRolledBackWithItsMemoryWaitsForItsWitness` and `TestAClockThatWasOnlySetAheadDoesNotWaitForADeadMember` in `log/consensus`, and `TestASuspensionIsToldFromAClockThatWasSetAhead` and `TestASlowClockThatIsPutRightBeforeTheTimeIsKnownIsNoSuspension` in `log/shardlog`.

**Cost.** Such a gain costs an election for the logs that the server led. After a true suspension while another owner is dead, the shard waits as after a reboot, unless the server has `--trust-volume`.
