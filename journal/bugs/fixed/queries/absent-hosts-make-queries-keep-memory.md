# While hosts were absent, each new selector kept memory that was not counted

**How it showed.** Half of 6,000 hosts went dark. About 260 queries with new selectors, one at a time, took a server of 512 MiB from 135 to 769. At full size, these caches held 0.8 GB of a heap of 8.

**Found by.** An independent test of the limits of memory.

**Cause.** `coverage.Cache` kept classes, groups and timelines for the producers, and had no size in bytes. A query was charged 32 bytes for each producer, once.

**Fix.** Each count, inventory and pairing weighs itself when it has changed, and takes that much of a `coverage.Room`, which has 5% of `--memory` and is part of the caches' account. What does not fit is dropped when its request is done.
A count that has been asked for only one grid gets half of the room, so that a flood of new queries leaves space for the dashboards'. We did not push out the oldest instead: panels come round in turn, so each would push out the next.

**Cost.** A query whose count does not fit works it out at every request.

**Test.** `TestWhatNewSelectorsKeepOfAbsentHostsIsCounted` in `internal/query`. `TestARoomCountsWhatItsCachesTake` in `internal/query/coverage` holds the account to the heap.
