# The time before a marker of the shard's was clean if the target was failing

**How it showed.** In untidy fleets 9541783 and 9541740, a collector came back without its folder to a failing target that dates its own samples. The minutes in which it had been away were clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** The shard marks a series that the collector has forgotten. It was then failing, and that absence begins at the series' newest sample, which was now the marker.

**Fix.** The time up to the marker is noted first.

**Test.** `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** It takes format 5.
