# A query for the future, or for an old cut with no `time`, was misread

**How it showed.** For four hours ahead, `used - used offset 1h` was a clean 0. `increase(x[1h*2])` was empty, and `sum by ("inf")` a parse error.
An `increase` of 900 was 635 when its cut was passed back 75 s later without a `time`.

**Found by.** Independent tests on real processes.

**Cause.** `KeepingStarts` rewrote an expression before its durations were resolved, and lowered any offset as far as 0. A request's default time was the present, which lies in the future of an old cut.

**Fix.** The expression is resolved first. An instant that has yet to come has no samples, and gets the warning of an empty window. Only a selector with no offset stands for "so far".
An `@` that names the query's time moves with it, also in a subquery. With a cut, the API and `vouch query` take its time for the present. `engine.Print` keeps the quotes that a label's name needs.

**Test.** `TestRandomExpressionsForTheFutureReadWhatPrometheusWould` and `TestWindowsThatEndInTheFutureKeepTheirStart` in `internal/query`, and `TestTheDefaultTimeOfACutIsWhenItWasTaken` in `promapi`.

**Not chosen.** Keeping such an offset would give the last hour's growth. But `offset 3h` would then count from now, and `offset 5h` from midnight.
