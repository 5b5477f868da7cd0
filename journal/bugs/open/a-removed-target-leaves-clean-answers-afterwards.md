# A collector's removed target leaves answers that were clean (open)

**How it showed.** The world `collector:lr collector:or,phase=7,lag=25` changed a clean answer in about one run of 150. At second 96 the target was shown, and clean. Its stale markers came at 101, dated 87, and the same question then had no series.
One collector alone does the same: `collector:or,phase=7`.

**Found by.** A developer, as a test that failed now and then.

**Cause.** `sink.end` dates the markers at the first scrape that was not made, and sends them 1.1 intervals later, as Prometheus does. Seals wait only 6 s for them (`leastWait`), and then vouch for the last values.
The oracle excuses a change that one sender makes when it is played alone. The two plays each had their own random retries, and the excuse was lacking if the lone collector's backlog came too late for a clean answer.

**Fix.** None has been tried. Seals that wait for the markers would make answers older by up to 1.1 intervals, [as they are for pushed pods](../../decisions/completeness/waiting-for-markers.md).

**Test.** `TestARemovalChangesNoCleanAnswer` in `tools/worlds` is expected to fail. With `hangs=1` a backlog comes at a set second, and `TestOnlyAGoodScrapeOrEverybodysRemovalShowsASeriesToBeGone` plays each that a retry could give.
