# `vouch rules test` showed its shifted clock

**How it showed.** With a start at 00:30, `max_over_time(minute()[2h:1h])` was 30. Steps of 11m were misaligned, a template's `query "time() - last_ok"` was 28 years off, and `time()` at 1.1 s was 1.100000023841858. No release has it.

**Found by.** An independent test of the operator's tools.

**Cause.** A test is played at a later time. Subqueries' steps need not have divided that shift, templates were not told of it, and it was taken off in seconds.

**Fix.** The shift is a multiple of every subquery's step in the test and its rules, and a step that it cannot fit is refused. Templates' queries and `now` are shifted too. Times are shifted in whole milliseconds.

**What is left.** A ruler's steps are at multiples of its interval. If no shift fits both those and the subqueries to the test's start, the rules keep a cluster's steps and the command warns. Input is taken as saved, as in promtool, so a replica label in it merges nothing.

**Cost.** None in a server.

**Test.** `TestTrueExpectationsPassAndEachFalseOneFails` in `internal/cli/ruletest`, on `clock.yml`.
