# A rolled-back volume, an emptied disk and a lagging third server fork the log in silence (open)

**How it showed.** In 1 of 3,400 harsh simulated runs. C is down while A and B acknowledge. A's volume is rolled back to a snapshot and A reboots. B's disk is lost. All three start, go on by themselves, and use the positions again. Nothing names the loss. **This is still open.**

**Cause.** After a reboot a replica waits to hear from all the other owners, and takes the empty B for a witness. Nothing that is left knows better: the three disks are exactly those of a run in which A lost power at the moment of the snapshot, and nothing was lost.

**Fix.** None. So a wait for an operator must also come in that harmless run. We built the narrowest one that we could find: each write noted which voters were absent from a working majority, and a rebooted replica waited if only those were left to vouch for it. It stopped this story. But it also stopped 25 of 205 runs of `TestRandomFaults` until an operator came, though those spoil just one disk, and so broke the promise that a cluster recovers from one bad disk by itself. And it missed a snapshot from the moment at which C went away. A real fix needs a count that is kept outside the three volumes and outlasts a reboot.

**Test.** `TestARolledBackVolumeWhoseOnlyWitnessIsEmptiedDoesNotForkTheLog` in `internal/log/consensus`, which is expected to fail.
