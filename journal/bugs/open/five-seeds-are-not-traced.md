# Five seeds of the simulation may show a wrong answer, and are not traced (open)

**How it showed.** Of 2,000 new seeds, 31 failed. In 26 an answer was [more cautious](a-disturbed-host-is-named-for-too-long.md) than the oracle allows. These five claim more than that:

| seed | the oracle says | what had happened |
| --- | --- | --- |
| 2800854 | A series was marked stale without cause. | A host that was cut off, with its clock stepped, had samples replayed by a pusher. The marker is 1 ms before the first of them. |
| 2801239 | The same. | A host's clock was five minutes behind, and a second collector started. |
| 2800793 | A host passed for complete. | Its collector had been dead for three days of suspensions, and it then got two stray samples. |
| 2800210 | A named host's `through` is before an `up` that was acknowledged. | One of its two collectors had just ended. |
| 2801406 | A group was shown though its only producer was down. That one was named. | Its series was a stray sample's. |

**Found by.** [The last check](../../checks/last-check-of-0.6.md), too late to trace them.

**Cause.** Not known, and it may be the oracle. No acknowledged sample was reported lost, and no value wrong. These numbers pass on `7ea33814`, but a seed need not be the same run there. Seed 2700014 has the first symptom on both. All five fail on `46ae9285` too, so the work on backlogs did not bring them.

**Test.** `TestSeedsThatAreNotTraced` in `tools/sim`, which is expected to fail.

**Perhaps related.** The fault scenario `clocks` broke `withheld` in one answer of 3,311. A pusher whose clock is three minutes slow was named as absent for one series, and its group was shown at `min_coverage=1` all the same. No test shows that.

**So may be this.** With `--retire-after 25s`, the recorder's seed 280012 got eight clean answers that lacked a pair's scrapes, and three later changed. In those that were read, the newest sample was older than that time, but a backlog was arriving.
If that is a bug, it takes a backlog that is older than `--retire-after`, which is a day by default. No test shows it.
