# Founders that had lost their disks served as a second cluster

**How it showed.** The founders started on empty folders while their zone was cut off. After the mend they gave clean, empty answers, and acknowledged pushes.

**Found by.** An independent test of the cluster.

**Cause.** Members that hear each other paid no heed to strangers who called.

**Fix.** They ask each caller where it stands. While an older cluster that has them as members is at work, they refuse queries and samples.

**Test.** `TestFoundersOfASecondClusterStopOnceTheFirstCalls` in `log/consensus`.

**Cost.** They serve until the first cluster reaches them, and an operator must empty their folders. Without TLS, whoever reaches the log's port can pose as such a cluster.
