# A long window on a recorded series held a page back

**How it showed.** A ratio or a mean that is out of bounds for the hosts that are left pages after 45 s, but did not if it read over an hour of a recorded series, as SLO rules do.

**Found by.** An independent comparison of the promises of two releases. It had been filed as a limit.

**Cause.** The readings that are about one step's missing hosts cannot be kept, so a long window got *carried on* in their place. It then also found nobody to be away, and so the step was false, and not even unknown.

**Fix.** Such a window has those readings in its last hour, and *carried on* before. Hosts are missing for 15 minutes at most, so all that has changed since they went is there.
The rule must still be true with the hosts gone, over its whole window. But where totals are recorded, the hosts that are left are judged mostly by that hour.

To keep the whole reading while hosts are missing was not built. It depends on just who is missing, which in a large fleet changes faster than a month of steps can be evaluated, and archived steps cannot have it at all.

**Cost.** At a step on which the two readings differ, such a rule costs as much more as one with a window of an hour.

**Test.** `TestAMeanOverHoursOfARecordedSeriesPagesForTheHostsThatAreLeft` and `TestLongWindowsOnRecordedSeriesPageAsOnRawSamplesWhileHostsAreMissing` in `internal/ruler`.
