# A pod that leaves discovery for over an interval and comes back failing is clean and absent

**How it showed.** At an interval of 10 s, a pod left discovery, and came back under its name at a new address that failed. A minute later its series were absent with nobody named, though `up == 0` pages. That now takes a shorter absence than it did. These are the clean zeros among 16 pods:

| Seconds away | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|
| A collector of `79cd8899` | 0 | 0 | 6 | 10 | 16 |
| A collector now | 0 | 4 | 16 | 16 | 16 |
| A pushing Prometheus | 0 | 0 | 3 | 1 | 12 |

**Found by.** A tester of the last fixes.

**Cause.** A target that has ended is new when it comes back, and a new one that fails has no series to lack. By reading, the change is a cost of `14b7863f`, since which a removed target ends on time, and no longer two intervals late. The collector waits 1.1 intervals from the missed scrape, where a pushed target gets three. It was not bisected.

**At first.** None was tried, for lack of time. That change stays, since it keeps a removed target from being counted.

**Fix.** [Ending on proof](../../../decisions/completeness/ending-on-proof.md): a series stays among its target's last known ones until a scrape succeeds without it.

**Test.** `TestAPodThatIsSoonBackAndFailingIsNamed` and `TestARolloutThatRefusesItsFirstScrapesWithholdsNothingForAMinute`.
