# A Pushgateway that is not bound yet fails cleanly until its up comes (open)

**How it showed.** It is what [the fix of the usual case](pushgateway-failure-before-its-up.md) left, and was found by reading.

**Cause.** Stale markers wait for a Pushgateway's `up` only once their series are bound to it. A first scrape binds after 7.5 s, so a second scrape can come sooner. Timestamps on whole seconds bind only from the second on, and only with a count, since unrelated pushers share such timestamps.

**Not tried.** Binding as soon as a first scrape is short of its count. Every new target is that for a moment, so each would show its turns to all servers.

**Test.** None.
