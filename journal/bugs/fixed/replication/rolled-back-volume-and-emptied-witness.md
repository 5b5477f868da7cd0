# A rolled-back volume, an emptied disk and a lagging third server forked the log in silence

**How it showed.** In 1 of 3,400 harsh simulated runs. C is down while A and B acknowledge. A's volume is rolled back to a snapshot and A reboots. B's disk is lost. All three start, go on by themselves, and use the positions again. Nothing named the loss.

**Found by.** The outside review of 0.2.

**Cause.** After a reboot a replica waits to hear from all the other owners, and took the empty B for a witness. Nothing that is left knows better: the three disks are exactly those of a run in which A lost power at the moment of the snapshot, and nothing was lost.

**Fix.** The samples are on no disk, so all that can be done is to say so, and that must also be done in the harmless run. We first built the narrowest wait for an operator that we could find. It stopped 25 of 205 runs of `TestRandomFaults`, which spoil just one disk, and it missed a snapshot from the moment at which C went away. Now the group goes on, with the outcome that `vouch recover` would have. A rebooted replica that finds a voter's disk lost says so with its vote, without which nobody can lead. The winner's first entry is an empty one, and a shard then [doubts that time](../completeness/a-doubt-was-taken-for-a-loss.md): answers warn of it, and no epoch is given out twice. A replica that the third has outrun by seconds says nothing, since it is then the one that was away; the scenario `old-snapshot` demands that. It might have come back just after the third left, which only [a collector can show](../storage/disks-that-fail-together-said-nothing.md). For the plan and the rules, [`vouch status` warns of it](../summaries/edits-that-a-rollback-lost-are-only-logged.md).

**Test.** `TestARolledBackVolumeWhoseOnlyWitnessIsEmptiedMarksWhereTheLogForks`, `TestAMemberThatWasThereToTheEndIsWitnessEnough` and `TestRebootsAndLostDisksAtOtherTimesLeaveNoMark` in `log/consensus`, and `TestTheTimeOfAnEmptyEntryOfTheLogIsDoubtedThoughTheStoreRestarts` and `TestAnEmptyEntryIsHeldBackUntilTheNext` in `storage/store`.

**Cost.** If one server reboots while another's disk is lost, answers warn of the time without a majority though nothing may be missing, unless the first has `--trust-volume`. A clock that is set ahead by over 10 s while another server is being refilled can count as such a reboot. An empty entry has this meaning from format 5 on.
