# An import took its own other slices for another scraper

**How it showed.** One import into an empty cluster refused 130 of 87,840 samples as fake resets, all of series with their own timestamps. Beside its own Prometheus's remote write, one hid 39,600 samples of 8,000 gauges. Neither was in a release.

**Found by.** An independent test of [the fix for imports](an-import-stayed-hidden.md).

**Cause.** A comparison knew only the batches that had come. So a real fall between two slices, or in a slice that was yet to come, was one that neither side showed by itself.

**Fix.** The command notes how far back it has sent each series' previous sample, in a field that 0.6 ignores. A value is held against a later one only if the import's samples reach to within a step of that. And a saved value beyond the import's first or last counts as its own if it is on the same turn to 2 ms, or if the series keeps no turn. That also holds for an import that is resumed, or made in pieces.

**Not chosen.** The tolerance of turns, 250 ms, would take one other scraper in 30 for the same.

**Cost.** No reset is looked for where an import ends over a step before another sender begins. A series that carries its import on is no longer read, whatever its timestamps.

**Speed.** Samples that went with their turns are no longer read again to find them published, which alone saves about a sixth beside a live sender. These are seconds for 1.44 million samples of one host, on three cores, in two alternating runs:

| | before `ImportedHistory` | with it | now |
| --- | --- | --- | --- |
| with their own timestamps | 1.3, 1.1 | 4.6, 4.4 | 1.0, 1.2 |
| beside a live sender | 3.3, 3.6 | 6.9, 6.3 | 5.5, 4.8 |

So an import beside a live sender still takes half as long again. In a profile the largest new part is `givesWay`, which compares each value within 5 minutes of live ones. Then come the pushes that are queued for every sample.

**Fixed later.** [A gauge that falls just before another scraper's start](a-gauge-that-falls-after-an-import-is-hidden.md).

**Test.** `TestAFallBetweenTwoSlicesIsImported` and `TestAFallBeforeRemoteWriteBeganHidesNothing` in `internal/cli/importer`.
