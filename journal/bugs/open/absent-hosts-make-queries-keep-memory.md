# While hosts are absent, each new selector keeps memory that is not counted (open)

**How it showed.** Half of 6,000 hosts went dark. About 260 queries with new selectors, one at a time, took a server of 512 MiB from 135 to 769.

**Found by.** An independent test of the limits of memory.

**Cause.** `coverage.Cache` keeps classes, groups and timelines for the producers, and has no size in bytes. A query is charged 32 bytes for each producer, once.

**Fix.** None has been tried.

**Test.** `TestWhatNewSelectorsKeepOfAbsentHostsIsCounted` in `internal/query` is expected to fail.
