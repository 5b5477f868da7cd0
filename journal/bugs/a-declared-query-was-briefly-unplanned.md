# A declared query can be refused as `unplanned` just after `backfilling` has turned false (open)

**How it showed.** Once, in a recorded run in which two servers' logs were half cut off and one server had rebooted. A server said that the plan was active and not backfilling. 0.2 s later it refused a declared query with `source=summary`, since "the plan is changing". It answered 1.4 s after that.

**Cause.** By reading, and not reproduced. That refusal means that the replica which was read lacks the view. A server reports the slowest whole replica that it has heard from lately, or its own.
But it reads from whichever owner answers first, and that one may have rebooted since, or be behind in the plan's log.

**Fix.** None was built. No report can speak for a replica that falls behind after it, so the reader would have to ask a second owner whenever a view is lacking, which is also how every change of the plan and every view over its budget looks.
The refusal is a 503 that says to retry, and `source=auto` reads raw samples instead.

**Test.** None.
