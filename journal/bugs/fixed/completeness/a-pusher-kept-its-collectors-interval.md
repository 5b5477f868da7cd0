# A pusher that took a series over from a collector could keep the collector's interval

**How it showed.** In seed 10547 of `TestSeeds`, both collectors of a host were cut off, and their scrapes were pushed by another way. The watermark then passed the time of the next sample, and the host was not named.
So it did where a pusher at 10 s followed a collector at 15 s: an answer was clean without a sample that was due.

**Found by.** The simulation, in a developer's sweep of seeds.

**Cause.** A series becomes a pusher's with the third push in a row, which should show the pusher's interval. But if the first two gaps added up to the collector's interval, they passed for one sample out of turn. The third was then out of turn too, and the old interval stayed.

**Fix.** The push that takes a series over is never out of turn. A series that only ever was pushed still keeps its interval through extra samples, [as before](../../../limits/losses-that-look-healthy.md).

**Test.** `TestAPusherThatTakesOverIsNotGivenItsCollectorsInterval` in `internal/query`, and the seed in `TestSeedsThatFoundBugs`.

**Cost.** It takes format 5.
