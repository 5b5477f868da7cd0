# `count(up == 0 or ok == 0) > 0` did not page for dead hosts for five minutes

**How it showed.** Six of twenty hosts died. `count(up == 0) > 0` paged after 30 s, and `count(up == 0 or ok == 0) > 0` after 300 s, or never if they were back by then.

**Found by.** A tester of the fixes to alerting rules.

**Cause.** The last values of `ok` might have raised the count, so it was confirmed over the hosts that were there, which leaves out the zeros of `up` too. The sure alternatives of an `or` are tried by themselves, but were not looked for under a comparison.

**Fix.** They are, if a count of the `or` is to be over a number. What is true of a part is then true of the whole.

**Test.** `TestACountOfAlternativesPagesForDeadHosts` in `internal/ruler`.

**Cost.** One more query at each step at which such a rule is true in a group that lacks many hosts. A share of such a count [still waits](dead-hosts-delay-a-page-on-a-mean.md).
