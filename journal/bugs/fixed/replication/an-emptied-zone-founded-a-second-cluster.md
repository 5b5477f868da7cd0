# Founders that had lost their disks served as a second cluster

**How it showed.** The founders started on empty folders while their zone was cut off. Long after the mend they gave clean, empty answers, and acknowledged pushes.

**Found by.** An independent test of the cluster.

**Cause.** Empty folders meant "found a cluster". And members that hear each other paid no heed to servers that they did not know.

**Fix.** Founding is an order, `vouch init`: see [the decision](../../../decisions/replication/founding.md).

**What 0.4 and 0.5 did, and is deleted.** A server whose member answers for another cluster posts a claim to it. If the claimant's cluster is older, is at work, and knows every member of the other by name and address, that member refuses queries and samples. If it has no samples, it also sets its files aside and joins the first cluster. One that has samples waits for an operator, since its copies are the only ones.

A first attempt asked whoever called on the log's port. It was undone, since without TLS a stranger could then stop a server. The claim goes by the HTTP port and needs a member's certificate. On an open cluster, whoever can post it can also remove servers and delete samples.

Until the claim came, their empty answers were still clean. So a cluster without samples now warns of the time before its founding until a collector has called, and its receipts have been judged. Waiting longer before founding would only move the window. Warning until the first sample would make every new cluster warn.

What stayed open was a second cluster that collectors reach before the first does. If none has a receipt, nothing differs from a first start. If one has, nothing differs from a cluster that was founded anew on purpose, which must take samples.

**Test.** `TestEmptiedFoundersNeverBeginASecondCluster` in `log/consensus`, and `TestEmptiedFoundersTakeNothingUntilTheirClusterIsBack` in `tools/e2e`.

**Cost.** One more command for a new cluster.
