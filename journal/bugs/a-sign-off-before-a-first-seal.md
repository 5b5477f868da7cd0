# A collector that comes back with a backlog and signs off at once hides the scrapes that it missed (open)

**How it showed.** In untidy fleet 31004566, a collector was cut off for 25 s and then killed. Its only target was removed while it was down. It came back, sent its backlog and signed off.
A step after the first scrape that it had missed was clean, with the values of the scrape before. We have not tried this with real processes.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** [A sign-off names a scrape that was due before it](a-sign-off-hid-a-missed-scrape.md), and is dated by its collector's last seal. No seal is sent while there is a backlog, and this collector had no target left to make another.
So the sign-off had the time of the last seal before it was cut off, and no scrape was due by then.

**Fix.** None is in this release. In `Roster.signOff`, we tried dating a sign-off no earlier than the opening of its epoch if that has had no batch. This fleet then passed, and so did the tests of `roster`, `query` and `tools/sim`.
But that changes what a log entry does, and was found too late to be reviewed and put through the fault tests. It is the first thing to try.

**Test.** `TestASignOffBeforeAFirstSealNamesTheMissedScrapes` in `tools/sim`, which is expected to fail.
