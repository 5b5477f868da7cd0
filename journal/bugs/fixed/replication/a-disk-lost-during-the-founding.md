# A disk that was lost in a new cluster's first seconds could take a recovery

**How it showed.** In 94 of 1,500 simulated runs that lost one disk as the voters changed. All 94 were at the founding. A log stood still until `vouch recover`, and nothing that had been acknowledged was lost.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A log began with one voter, which added the others. If its disk was lost just then, the others knew of no majority without it. Or it took its vote back, and would give that only to a log as long as a learner's, who cannot stand.

**Fix.** The founding names each founder's disk and process, and each begins its logs with all their owners as voters. A founder that has restarted before it hears of that counts as a copy of its disk, and one with another disk as lost.
The rules for lost disks are unchanged. To reason from the voters that survivors know of is how [two lost disks forked a log](two-lost-disks-forked-a-changing-group.md).

**Test.** `TestAFoundingGoesOnThoughItsFirstVoterLosesItsDisk` and `TestAFoundingGoesOnThroughAnyOneLostDiskOrAnyRestarts`, which passed 400 seeds.

**Cost.** A founder that restarts just before it hears of the founding needs both other owners to catch up from.

**Seen on the way.** `TestTwoDisksThatAreLostAsTheVotersChangeForkNothing` fails 3 of its first 6,000 seeds: 151, 1525 and 2485. Before this change it failed alike at 7857 and 8024, and at none of the first 3,000.
That is [another bug](a-recovery-overstates-what-it-keeps.md), and no fork.
