# A collector whose servers were of two clusters sent to either

**How it showed.** In a test, a collector was given one server of each of two clusters, and had its batch acknowledged by whichever it asked first. The other cluster lacked those samples. So it was if another cluster got a server's address.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A collector learned its cluster from any server that answered, and kept its seeds as a last resort.

**Fix.** A collector names its cluster in every request, and in the queries that it passes on. A server of another refuses them. To choose, it asks all its seeds at once, and sends nothing while they are of different clusters. It keeps its choice and the members in `--dir`. It moves only when no server that it knows is of its cluster and most of the members' addresses have one other, which is a cluster founded anew, or when it is started with other `--servers`.
A collector that has never met its cluster, and reaches only the wrong one, cannot know better. Servers of version 0.2 refuse nothing.

**Test.** `TestNothingIsSentWhileTheSeedsAreOfDifferentClusters`, `TestACollectorKeepsToItsClusterUntilAnotherHasTakenItsPlace` and `TestAServerRefusesWhatIsMeantForAnotherCluster`.

**Cost.** There is a new header, `Vouch-Cluster`. A first start waits up to a second for a seed that is silent. If a cluster is founded anew with half or more of its servers at other addresses, its collectors spool until they are restarted with other `--servers`, or without the file `cluster`. A gateway that gets no pushes can take three minutes to follow a new cluster.
