# A failed scrape was clean if its `up` came late or was lost

**How it showed.** A backlog whose `up` came last, a lost first `up == 0`, and an import beneath a live `up` each left a clean low sum for good.

**Found by.** The outside review of 0.2.

**Cause.** A marker was judged once, by what had arrived by then. Only the newest sample of an `up` could open a failure, and failures were dropped after 15 minutes.

**Fix.** A marker counts as a failure while its `up` is still to come or lies in a hole. What is noted for it is taken back if that `up` turns out to be 1. Late zeros note failures too, and reopen series that had ended. Failures are kept as long as late samples are taken.

**Test.** `TestAMarkerIsJudgedAlikeInAnyOrder` and `TestAFailureInHistoryBeneathALiveUpIsNamed`. `TestTheMarkersOfALongBacklogAreEndingsOnceTheirUpsHaveCome` has more markers than are kept apart. They are taken back together, if no scrape among them failed.

**Cost.** It takes format 5. A series that really ended is named for the hole if that scrape's `up` is lost.
