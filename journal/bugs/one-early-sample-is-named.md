# A pusher whose clock is set back for just one scrape is named for that turn (open)

**How it showed.** In seed 9900058, a host that pushes every 15 s had its clock 3 s back for one sample. The time until its next was a `gap`, though nothing was missing.

**Cause.** A sample that is over 2 s early is taken for an extra one, and its turn for [lost](a-loss-beside-a-late-sample-was-clean.md).

**Fix.** None is possible. A series with an extra sample that then loses the next has the very same timestamps, and a clean answer there is short. Naming is the safe mistake.

**Test.** `TestAPusherWhoseClockIsBackForOneScrapeIsNotNamed`, which is expected to fail.
