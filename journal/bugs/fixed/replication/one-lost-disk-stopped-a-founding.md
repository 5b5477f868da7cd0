# One lost disk stopped a cluster whose other founders had restarted at its founding

**How it showed.** Two of three founders were killed just as a restore began, and one came back empty. The cluster stayed at "the majority is lost" until `vouch recover`. An `init` could do the same.

**Found by.** An independent test of the operator's tools, once. Freezing the two just before the first one founds repeats it.

**Cause.** A founder that restarts before it hears of the founding may be a snapshot that has voted since. So it counted as a copy, and gave up its vote. A copy and an empty disk leave one voter of three.

**Fix.** That is the doubt about any machine that has rebooted, so it now gets that rule: it keeps its ID, and votes once it has heard from all the other owners.
To mark the copy as spared would also have gone on, but by reading it would warn when two founders restart and no disk is lost.

**Cost.** If another founder's disk is lost meanwhile, answers warn of the time without a leader, [as after a reboot](rolled-back-volume-and-emptied-witness.md).

**Test.** `TestAFoundingOutlastsTwoRestartsAndOneLostDisk` in `log/consensus`.
