# A collector that came back with a backlog and signed off at once hid the scrapes that it had missed

**How it showed.** In untidy fleet 31004566, a collector was cut off for 25 s and then killed. Its only target was removed while it was down. It came back, sent its backlog and signed off.
A step after the first scrape that it had missed was clean, with the values of the scrape before. We have not tried this with real processes.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** [A sign-off names a scrape that was due before it](a-sign-off-hid-a-missed-scrape.md), and is dated by its collector's last seal. No seal is sent while there is a backlog, and this collector had no target left to make another.
So the sign-off had the time of the last seal before it was cut off, and no scrape was due by then.

**Fix.** If its epoch has had no batch, a sign-off is dated no earlier than the opening of that epoch. This was the last fix of all, and nobody has tried to break it.

**Test.** `TestASignOffBeforeAFirstSealNamesTheMissedScrapes` in `tools/sim`.

**Cost.** It takes format 5. The time in which such a collector was away is named, even if its targets had gone at the start of it.
