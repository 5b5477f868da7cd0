# A Pushgateway that is not bound yet fails cleanly until its up comes

**How it showed.** It is what [the fix of the usual case](../../../limits/pushgateway-failure-before-its-up.md) left, and was found by reading.

**Cause.** Stale markers wait for a Pushgateway's `up` only once their series are bound to it. A first scrape binds after 7.5 s, so a second scrape can come sooner. Timestamps on whole seconds bind only from the second on, and only with a count, since unrelated pushers share such timestamps.

**Not tried.** Binding as soon as a first scrape is short of its count. Every new target is that for a moment, so each would show its turns to all servers.

**Fix.** A lane's stale markers also wait while it may yet be bound: in its first 15 s, and each for no longer than a sample may be overdue. One timestamp binds on whole seconds too, if the target states a count.
A marker within 100 ms of its series' first sample does not wait. At first it did, and jobs that report once and end kept every answer 10 s behind.
A value that comes in one request with its marker is offered for binding, and so is a first scrape that is shown only after the second.

The wait first began whenever the lane became live. A sender whose series all keep ending and resuming then never ended any.

**What is left.** On whole seconds and without a count, a Pushgateway sends what two unrelated pushers do. That is a limit.

**Test.** `TestAPushgatewaysFailureIsNotCleanFromItsFirstScrapeOn`, of whose 39 cases 10 failed. `TestAPushgatewayOnWholeSecondsWithNoCountEndsLikeAnUnrelatedPusher` has the twins.
