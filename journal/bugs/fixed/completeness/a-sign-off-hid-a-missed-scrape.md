# A sign-off just after a restart hid the scrape that the restart had missed

**How it showed.** In untidy fleet 9701179, a collector was down for one scrape, and its target was removed meanwhile. It came back and signed off, and the step after that scrape was clean.

**Found by.** The simulation, or another of the project's random tests.

**Cause.** The time before a sign-off was named only if it was 10 s longer than an interval, as for a pusher that may drift.

**Fix.** A series that its collector has not had since it started is named if a scrape was due before the sign-off.

**Test.** `TestSeedsOfAFleetThatOnceFailed`.

**Cost.** It takes format 5. Nobody knows when the target went, so it is named for those seconds even if it had gone before.
