# A server on a folder of another cluster restarted for good

**How it showed.** A cluster was begun anew on the same machines, and one server came back with its folder of the first. It restarted inside its process nine times a second, logged that this is normal, and never named the other cluster.

**Found by.** An independent stress test of 0.5.

**Cause.** `adopt` failed with the right text. `settleHistory` went on, and replaced that error with the nil of `checkBases`, so the log opened. A tick later it failed again and closed, which the server took for a new history. It counted on the next opening to say why.

**Fix.** `settleHistory` stops at an error. And the server asks a closed log whether it has failed, so it no longer depends on hearing its peers sooner the next time.

**Test.** `TestAServerOnAFolderOfAnEarlierClusterStopsAndSaysSo` in `tools/e2e`, and `TestAMemberOnTheDiskOfAnotherClusterStopsAndSaysSo` in `log/consensus`.
