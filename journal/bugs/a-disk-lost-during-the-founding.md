# A disk that is lost in a new cluster's first seconds can take a recovery (open)

**How it showed.** In 94 of 1,500 simulated runs that lost one disk as the voters changed. All 94 were at the founding. A log stood still until `vouch recover`, and nothing that had been acknowledged was lost.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** A log begins with one voter, which adds the others. If its disk is lost just then, the others know of no majority without it. Or it takes its vote back, and will give that only to a log as long as a learner's, who cannot stand.

**Fix.** None. A group of one voter acknowledges nothing, but it may have had two or three by then, unknown to a survivor. To reason from the voters that survivors know of is how [two lost disks forked a log](two-lost-disks-forked-a-changing-group.md). A change to that rule is not worth its risk for a moment that each cluster has once, when it is empty.
A group could refuse appends until every owner has said that it knows of all the voters, so that a survivor which does not know of them would prove the log empty. That was thought through and not built. A survivor on a rolled-back disk gives the same proof of a log that is full, which would then be started anew in silence.

**Test.** `TestAFoundingGoesOnThoughItsFirstVoterLosesItsDisk` in `log/consensus`, which is expected to fail.
