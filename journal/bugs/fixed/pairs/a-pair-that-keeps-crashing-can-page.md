# A pair that keeps crashing can miscount a replaced series

**How it showed.** Both replicas are killed, cut off or paused every few scrapes, and a series is replaced meanwhile. A count that can page had both series, or neither. That was so for 3 of 1,200 such pairs.

**Found by.** `TestAPairThatKeepsCrashingNeverPagesForAReplacedSeries`, with `-fault-seeds 1200`.

**Cause.** There were four. A torn scrape was taken to show that a series was gone, or not there yet. A restart lost a marker, and the value lingered with only a warning.
A sample without its `up` passed for a dated one, which the audit skips. And a lane ended a series after its only sample, before any lane had the successor.

**Fix.** `publish/troubles.go` asks for no cause. Where every sender lacks something within two intervals, or a torn scrape is shown, each series that begins or stops within two intervals is named. That lasts for the trouble, and while its last value is shown. A failing target is no sender's trouble.

| rule | wrong, of the first 2,400 pairs |
| --- | --- |
| A torn scrape speaks only for the series that it has | 6, all beyond the 1,200 that it was made for |
| Changes are named while every sender lacks something | 3. A rival's backlog ended the trouble, and the torn scrape stayed |
| **That, and while a torn scrape is shown** | 0 |

The next 1,200 had one more, whose replicas were in trouble one after the other. So their troubles need not overlap.
The first draft also named the dated series of a kubelet with one healthy replica, which always seem to have stopped. So it did the buckets that an upgrade respells. It also took a dead collector or an import for a sender in trouble, which the simulated fleets caught. So the rule needs two senders that are neither.

**The price.** Of 2,190 enumerated worlds (`-family all -several -sample 60 -seed 8431`), 34 name a host needlessly, and 18 without the rule. None is wrong either way. A further 1,200 pairs passed at the first try.

**Test.** The same, with the twelve seeds that have failed.
