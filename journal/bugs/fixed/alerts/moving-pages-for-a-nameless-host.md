# The finished move paged for a host without a name

**How it showed.** With every host healthy, `HostDead` fired with no `instance`, for a day.

**Found by.** The outside review of 0.2.

**Cause.** Prometheus sends the results of its rules, and those without an `instance` are the producer `""`. When it stops, it writes no stale markers.

**Fix.** The last step of the guide retires that producer. It still pages otherwise, since it may be a real sender.

**Test.** `TestMovingOverByTheGuide` in `tools/alerts` has such a rule, and wants every producer live or retired at the end.
