# A learned query with nested joins hung every collector and server

**How it showed.** A query of 674 bytes, with 14 nested `group_left` joins, had all collectors and all summaries spin for good.

**Found by.** The outside review of 0.2.

**Cause.** A join worked out its right side's labels once for each label that it includes, which is exponential in the depth. Compiling a view had no deadline.

**Fix.** It works them out once. Compiling also gives up after its time, and leaves the view to the engine, which can be interrupted.

**Test.** `TestNestedJoinsBindInTimeByTheirSize`.
