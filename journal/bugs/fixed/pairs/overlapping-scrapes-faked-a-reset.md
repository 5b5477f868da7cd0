# Overlapping scrapes faked a reset of an untyped counter

**How it showed.** The owner's last scrape is slow. It reads one counter before the standby does, and an untyped one after. That one fell at the failover, in a clean answer, in all 60 worlds that were made for it.

**Found by.** Reading, by the author of `publish/order.go`.

**Cause.** A sure counter that had risen was taken to show the order of all series of two scrapes.

**Fix.** It still clears those that do not fall, or whose fall a replica has seen. Of the rest, one that has only ever risen withholds the scrape. Any other is published, and that one series is named for the millisecond of its fall.
The name goes if the next reading is still lower, since a counter would have caught up. See `publish/overlaps.go`.

**Not built.** To withhold at each such fall would hide whole scrapes for a gauge's blip again. To wait for the next reading would hold the seal for an interval more.

**The price.** A window of a gauge over such a blip names its host for an interval, or for good if the gauge is at once as high again.

**Test.** `TestOverlappingScrapesFakeNoResetOfAnUntypedCounter`.
