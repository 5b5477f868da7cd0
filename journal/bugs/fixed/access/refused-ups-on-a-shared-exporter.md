# A team's failing or dead target was clean if its `up` was refused and others shared its instance

**How it showed.** In four ways, with real Prometheus agents on one `ksm:8080`:

1. The 33rd team's failure gave a clean 10 for 20.
2. One of a team's two targets with the same job and instance failed, and its sum became a clean 0.
3. A team's agent was killed. Five minutes later its sum was a clean 0, since another team's went on.
4. A series that went while its Prometheus restarted was named, though the scrape's count showed that nothing was missing.

**Found by.** An independent test of clients.

**Cause.** A lane keeps only the turns of an `up` that a team may not write, and those counted for less than a saved one. All teams shared 32 such targets, each known only by its job and instance. Neither the lapse of silent series nor the proof by a count asked them.

**Fix.** Each team has 32 of its own for a producer and sender, and they crowd out nobody else's. One is known by all its labels. Only its own team can carry on without its series, and its count proves a scrape whole.
An independent test of the first version found two regressions, since each change of labels now made a new target. Old ones filled the 32 places, and one that had no marker failed for good. So those that are over give way, and one that begins after a namesake has fallen silent takes over its turns.

**Test.** The tests of `manyteams_test.go` in `internal/collector/receive`.

**Cost.** If a team stops scraping a shared exporter without stale markers, its series stay named as they would with a saved `up`. One that is relabelled while it fails is named, but does not count against coverage for [its first minute](../../../limits/a-first-minute-failure-withholds-nothing.md).
