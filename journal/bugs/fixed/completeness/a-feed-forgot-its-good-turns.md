# A group that was deleted during an outage stayed failing

**How it showed.** No scrape of a Pushgateway failed, and all samples arrived. Yet the 15 s without one group were withheld for good.

**Found by.** Independent tests on real processes.

**Cause.** A feed kept only the ends of a run of good turns, so a late marker was never told of its own. And a lane listened only for its newest 64 markers, answered or not.

**Fix.** A turn stands for the evenly spaced ones that are dropped before it. A marker that has been answered makes room for an older one.

**Test.** `FuzzABacklogIsNamedForJustWhatItLacks`.

**Cost.** A turn's encoding has two more numbers where it stands for others.
