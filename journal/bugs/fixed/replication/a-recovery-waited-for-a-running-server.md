# `vouch recover` told the operator to start a server that was running, or to do without it

**How it showed.** Both sides of a partition were recovered. On one, a disk was emptied and the server with the replicas died. After the healing no log went on, and `vouch recover` said that it had to hear from the other side's server, which was running.
It advised to start that or to name it in `--without`, though it had the only replicas that were left. In simulation, 1 of 1,000 random runs with a partition, an emptied disk and a dead server stalled like this, with nobody refusing for a rival.

**Found by.** A tester saw it once, and a developer reproduced it.

**Cause.** The emptied server stays on its side while a member of that side is away, who may come back with all that the side has acknowledged. The command counted a server in a rival history among those that do not answer.

**Fix.** The command says that the server is in another recovery, and gives the two ways out: start the missing servers, or empty the folders of one side. The wait itself stays, since only an operator can give up what the dead server has.

**Test.** `TestARecoveryThatWaitsForARivalSaysWhatToDo` in `internal/log/consensus`, which takes both ways out.

**Cost.** Such a cluster takes no samples until the operator has done one of the two.
