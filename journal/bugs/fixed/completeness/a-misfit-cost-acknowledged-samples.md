# The guard against false counter resets dropped acknowledged samples that nobody else had sent

**How it showed.** Two collectors scraped a target, and somebody pushed one sample into its counter, a little below their values. The push was acknowledged and not saved. One a little above cost the collectors their next samples. A pusher with a slow clock lost samples in the same silence, at times for which the new collector had none.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** [That guard](../pairs/two-senders-faked-a-counter-reset.md) remembered that a producer had two scrapers, but not who they were, so every third sender passed for one of them. And it never told a sender what it had left out.

**Fix.** A push is held against a collector's samples, and those against it, only if a pusher has shown itself as a scraper of the producer. A copy of a collector's samples shows none, also not to the next collector. Without replicas, a misfit is refused with a reason, unless the series has a sample within half an interval of it.

**Test.** `TestAStrayPushBesideTwoCollectorsIsSavedAndCostsNoSample`, `TestASampleThatWouldFakeAResetIsKeptUnderItsSender`, and seeds 7701442 and 16003069 in `TestSeedsThatFoundBugs`. The simulation's oracle still expects every acknowledged sample, also where another sender has its scrape. So seed 16005679 of `TestSeeds` fails: a pusher brings an `up` and counters that were dated by another clock, 5 s from the collector's.

**Cost.** A few bytes for each producer in a checkpoint of format 5. A pusher whose clock is wrong may get a 400 while its target is moved. A pair's standby gets none, as its samples are acknowledged before they are needed; the time that they leave empty is named.
