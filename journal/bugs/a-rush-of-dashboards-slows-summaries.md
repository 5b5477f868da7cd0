# While 1,600 dashboards open at once, answers from summaries take over 100 ms (open)

**How it showed.** The scenario `dashboards` failed its limit on speed in six of seven runs, with a p99 of 106 to 236 ms. That is the slowest of some 40 answers in a rush of about a second. No answer was wrong or refused.
`9db10ea0` had 147 ms in one run, `52cfaad` 54 and 101, and `e4d012a` 50 and 110, which fails too. Each had ten cores, but other work ran beside most.

**Cause.** It is not known. It grew between `52cfaad` and `9db10ea0`, where each query came to [wait for a peer](a-pause-of-both-clocks-outstayed-the-lease.md).

**Fix.** None has been tried yet.

**Test.** `go run ./tools/faults -parallel 1 dashboards`. It needs a quiet machine, so no test in CI is marked as expected to fail.
