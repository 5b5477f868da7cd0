# A reload that adds a label leaves some pushed targets a clean hole (a limit)

**How it showed.** A Prometheus pushed healthy targets, and a reload gave them a new label. For some seconds, clean answers counted 6 of 10.

**Found by.** A developer, with real senders. `0502bb33` has it too.

**Cause.** The old series' markers are dated at their next turn, and the first scrape under the new labels can be later than that. Nothing names the time between.

**Not fixed.** Until that scrape, the target looks removed, as at [a raised interval](a-raised-interval-leaves-a-hole.md). After it the hole could be named.

**What failed.** Each lane noted a gap from the old markers to the first new scrape. That was right for a lone Prometheus. But an independent test added a label to healthy real pairs, and in 6 of 6 the steps from before the reload, which had been clean, were refused. How two lanes' gaps grow to that was not traced, and the attempt was undone.

**Test.** `TestATargetThatGainsALabelLeavesACleanHole`, which pins the limit. `TestATargetThatGainsALabelIsCleanLikeARemovalAndANewTarget` has the twins.

**Why it is a limit.** A review of every open loss and wrong answer found that this breaks no promise, or cannot be helped. No scrape was made, and the sender's own answers have the hole. Naming it would warn of a healthy reload.
