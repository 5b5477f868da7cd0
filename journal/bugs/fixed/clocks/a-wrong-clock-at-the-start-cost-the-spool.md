# A collector that started alone with a wrong clock dropped all that it had scraped

**How it showed.** A host booted during an outage with its clock five minutes off. When the cluster was back, every scrape since the boot was deleted, and named as a gap.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** The collector knew only that its timestamps were wrong.

**Fix.** It dates scrapes by the monotonic clock, so all are off by the correction that the cluster's first reply brings. It moves the spooled batches by that much.
[Dated series, suspensions and restarts](../../../limits/the-only-witness-is-gone.md) came later.

**Test.** `TestAHostThatStartsWrongAndAloneSavesNothingMisdated`, `TestRedatingMovesAllButWhatTargetsHaveDated` and `TestRedatingThisRunsBatchesLeavesThoseOfTheRunBefore`.

**Cost.** A pause of over 10 s in which all of a machine's clocks stood still, before its collector has ever reached the cluster, looks like a clock that was behind. The scrapes from before it are then [dated too late](../../../limits/scrapes-before-the-first-contact.md).
