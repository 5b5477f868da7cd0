# While 1,600 dashboards open at once, answers from summaries take over 100 ms (open)

**How it showed.** The scenario `dashboards` failed its limit on speed in six of seven runs, with a p99 of 106 to 236 ms. That is the slowest of some 40 answers in a rush of about a second. No answer was wrong or refused.
`9db10ea0` had 147 ms in one run, `52cfaad` 54 and 101, and `e4d012a` 50 and 110, which fails too. Each had ten cores, but other work ran beside most.

**Found by.** The project's own tests or fault scenarios.

**Cause.** Probably plain queueing: each server has two threads, and gets 2,100 requests on new connections within half a second. Three quarters are for the panels that are being timed. Two later runs on a quiet machine passed, with 42 and 97 ms, so other work on the machine is a part of it.

**Fix.** None. We suspected that each query [waits for a peer](../fixed/clocks/a-pause-of-both-clocks-outstayed-the-lease.md), but a build without that wait had 77, 97 and 107 ms.
[The gate](../../decisions/queries/admission.md) ranks panels, and so cannot tell their old viewers from their new ones. With it, runs had 222 and 289 ms, at loads of 50 and 110 on 32 cores. With [exact results cached](../../decisions/queries/reads-in-a-rush.md), one had 365 ms at a load of 60. In [the last check](../../checks/promise-check-12.md), one quiet run had 101 ms, and `many-storm` failed the same limit with 119.

**Test.** `go run ./tools/faults -parallel 1 dashboards`. `TestSummariesKeepTheirSpeedInARushOfDashboards` gives that one core, and is expected to fail. It is [timed](../../decisions/testing/showing-slowness.md), so CI leaves it out.
