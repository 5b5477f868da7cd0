# One forgotten series had a panel count the whole fleet at each refresh

**How it showed.** In a simulated fleet of 4,000 hosts with churn and a few outages, a refresh of `sum by (depot) (x)` over 27 hours took 55 ms of a core, and 1 ms without [the lookup](a-forgotten-partner-withholds-nothing.md).
That grew with the fleet, and not with what was looked up. And a viewer whose cut was a moment older than another's read all the slices again.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A report with recalled series was judged with an empty cache, since nothing has room to keep its copies of catalogs. A slice knew only the newest position at which it held.

**Fix.** The copies are exchanged into the count that is kept, and taken out again after the verdict. That refresh takes 2.5 ms. A slice also knows the position at which it was read.

**Test.** `TestARefreshThatRecallsOneHostDoesNotCountTheFleetAgain`, `TestAViewerWithAnOlderCutLooksNothingUpAgain`, and the last seeds of `TestWhatAnOldStepWithholdsOutlastsRetiringAndForgetting`.

**Cost.** Where over a quarter of the hosts get series back, all are still counted anew: 300 ms and not 35 for 400 hosts whose 6,000 pods live for ten hours, over 39 hours. A join over the 4,000 hosts passes
[the bound](../alerts/too-much-is-forgotten-to-look-up.md). Finding that out takes 300 ms once, and then 3 ms at each refresh and 13 MB of the results cache.
