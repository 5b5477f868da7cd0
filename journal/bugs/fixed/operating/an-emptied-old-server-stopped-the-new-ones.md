# In an upgrade, an emptied server of the old version kept the new ones from starting

**How it showed.** On real processes. Two servers run 0.3 and the third 0.2. The third loses its disk while another restarts. That one exits, saying that its peer has format 3, and does so at every start. The cluster has no majority for good.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A server on an empty folder begins in its oldest format, and rises once it has served, which takes a majority. A server that has yet to serve gives way to a peer in a format that it does not know.

**Fix.** A server that already has a store knows that the cluster is in format 4 or later. So it asks only that the peer's version knows that format.

**Test.** None now. The code went when [format 6](../../../decisions/operating/format-6.md) ended clusters of mixed versions.
