# A reload that raises the interval of a pushing Prometheus leaves some targets a clean hole (a limit)

**How it showed.** Prometheus 2.42 pushed 120 targets, and a reload raised their `scrape_interval`. For 27 of them, clean answers lacked the series for less than one new interval. Prometheus's own answers had the same holes. In a run that differed in the moment of the reload, there were none.
Many targets were also named as `gap`, as [any pusher that slows down](../../docs/absence.md) is for its first ten intervals.

**Found by.** A tester of the clients and connectors.

**Cause.** The interval is a label of the target, so Prometheus takes it for a new one. The old scrape loop writes stale markers for all its series, `up` included, and the new one may not scrape for a whole interval. Those markers are pushed like any others.

**At first.** None. Until the new loop's next sample has come, Prometheus has sent just what it sends for a target that was removed. Holding every such target back for the longest interval that it might now have would name each removed target, and withhold each scale-down.
Naming the hole afterwards would come after any page. A marker that closely follows a sample out of turn could be distrusted, but that is only some of the cases, and an exporter that shuts down looks much the same.

**Why it stays.** The hole is now [named once the target is back](../decisions/completeness/ending-on-proof.md). Until then nothing tells it from a removal, and the answer is that Prometheus's own.

**Test.** `TestTheHoleOfARaisedIntervalIsNamedOnceTheTargetIsBack`. `TestARaisedIntervalIsCleanLikeARemovalUntilItsNextScrape` has the twins.

**Why not the safe answer.** Each removed pod would be named, or hold answers back, for an interval that nobody knows yet.

**Tried.** A prototype shared between shards when a target of a job had last moved its turn, and named for a minute each target of that job that was removed just after. It named the hole.
It also named a healthy scale-down for that whole minute, since a pod that keeps its `instance` at a new address moves its turn too. Only that pod's second scrape tells the two apart.
`TestARaisedIntervalIsCleanLikeAScaleDownBesideAMovedPod` has those twins, which are alike for 29 s after the markers' time.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. No scrape was made, and the sender's own answers have the hole. Its twin holds with a removal. It is named afterwards.
