# A reboot in mid-move and one lost disk stopped a log until `vouch recover`

**How it showed.** In 2 of 1,500 new runs of `TestRandomFaults`. A server reboots during a move while another member is silent. Within seconds a third loses its disk. The log has no leader for good, though all are back.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** [So as not to wait for the silent one](removal-stuck-after-a-reboot.md), the rebooted replica takes a new ID. Until that has a vote it counts as a second lost disk.

**Fix.** It remembers why it gave up its ID, and takes it back once all are in touch and there is no majority without it. That is where it would be had it waited, so it [marks the log](rolled-back-volume-and-emptied-witness.md) in the same cases. At first it forgot that [if it restarted again](one-bad-disk-can-need-a-recovery.md).

**Test.** `TestAReplicaThatWasSparedAfterARebootVotesAgainIfAnotherDiskIsLost`, and the seeds 22001200 and 22001378 of `TestRandomFaults`, in `log/consensus`.
