# A relabelled target's dated series counted twice (a limit)

**How it showed.** It is what [the fix for other series](../decisions/pairs/one-view.md#one-sender-that-relabels) left, and was found by reading. The test showed more than the reading had.
At 15 s a clean count was double for 24 s, long after the new `up` had come. The history stayed double for good, from each new series' first sample to the first new scrape.
If that scrape came after the old target's removal, it was double for five minutes.

**Cause.** All of it took a series to begin at its scrape, but a dated one begins up to 30 s before. And a new series between two turns was a sign of new labels only if its metric had the scrapes' timestamps, since every new container of a kubelet begins between two turns.

**Fix.** There are three rules.

- `lane/datedrelabel.go`: once a target has a successor, its dated series are named from their last samples until they end. One that ends without a marker gets one.
- `lane/datedforerunner.go`: before the new `up`, a dated newcomer shows a successor if an old series of its metric has not been measured since, and it has that series' own labels, or arrives when no scrape is on its way.
- A newcomer that could be a pod's new container is none if it was measured over a second after the last scrape, and arrives well before the next. That is not used once the target has dated a sample after its scrape, which a lane remembers in one bit.
  A clock that is ahead, and has not shown it yet, can so be named for an interval, if containers have no `id`. With a real Prometheus, one of four such kubelets was named in 5 of 110 answers of its first three minutes, and none without the rule.

| option | why not |
| --- | --- |
| Hold the watermark before each new dated series until the next `up` | It has often passed that time already. At 60 s the wait makes answers stale. |
| Name any newcomer that disagrees with its `up`, or has a label that its siblings lack | Under the Operator, so does a node's first container outside `kube-system`. |
| End each old series at its successor's first sample | The two often have the same timestamp, and the successor may arrive last. |

**What is left.** Under `honor_labels`, a new target label that some series have already changes only the others, and those then look like a pod's new containers.
If they arrive within 10 s of the last old scrape, with new measurements that the target's clock allows that scrape to have had, they are named only once the new `up` comes. The watermark waits for the old series meanwhile, unless the interval is over 30 s.
A relabelling also leaves a warning on the half minute around it, for good.

**Test.** `TestADatedSeriesIsNeverCleanBesideItsSuccessor`, `TestAContainerWhoseLabelsAreItsPodsAndMoreNamesNobody`, and `TestADatedSeriesThatGainsItsSiblingsLabelCountsOnce`.
`TestALabelThatSiblingsHaveLooksLikeANewContainer` has what is left, and pins the limit. Its kubelet's clock is now ahead from the start, and not only in the last request.

**Why not the safe answer.** A kubelet's new container has its pod's labels and more, so most pods that start would name their node. Up to an interval of 30 s answers wait instead, and beyond that the time is named when the new `up` comes.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. Both series were sent, and Prometheus shows both for five minutes. The twin compares only the deciding request, which is equal.
