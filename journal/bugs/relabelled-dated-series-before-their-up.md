# A relabelled target's dated series count twice until its up comes (open)

**How it showed.** It is what [the fix for other series](../one-view.md#one-sender-that-relabels) left, and was found by reading.

**Cause.** A new series between two turns is a sign of new labels only if its metric has the scrapes' timestamps. Every new container of a kubelet begins between two turns. So it takes first requests that have only metrics which the target dates.

**Not tried.** Comparing the labels of the new series with those of the old. A container's can be its pod's and more, which is also what a new target label looks like.

**Test.** None.
