# Two disks that were lost as a log's voters changed forked it in silence

**How it showed.** In 130 of 1,500 simulated runs that aimed at that moment. A replica has just moved, or a group has just got its third voter. The other members go down before they hear that the change is complete, and two of the new voters go on acknowledging.
Both of those lose their disks. When all were back, the log went on with no `vouch recover` and no mark, and gave the acknowledged positions to other entries.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** An emptied replica may take its old vote if every majority includes a voter that has lost nothing. That was judged by the voters that the survivors knew of. In a swap, a majority also needs the outgoing voters, and two voters need each other. But the group had already left that state.

**Fix.** It is judged by the voters that the group was about to have as well: the incoming ones alone, and those with any learner. The log then waits for `vouch recover`, as after any two lost disks. None of those runs forks now, and 4,000 runs with one bad disk needed no recovery.

**Test.** `TestTwoDisksThatAreLostAsTheVotersChangeForkNothing` in `log/consensus`.

**Cost.** Two lost disks take a recovery even if the change had not been completed.
