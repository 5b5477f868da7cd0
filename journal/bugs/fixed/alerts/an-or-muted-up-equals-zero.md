# `up == 0 or pg_up == 0` did not page for a host that died with its collector

**How it showed.** One host of ten stopped sending. `up == 0` fired after 30 s, but not with an `or` and any comparison of the host's other series, until those had left the lookback. `up * on (instance) group_left (nodename) last_over_time(uname[1h]) == 0` never fired, even for failing scrapes.

**Found by.** A tester of the core.

**Cause.** An `or` has the trust of its worse side, and the stale side made it unsure. The rule was then asked again without the missing hosts, which dropped the zero of `up` too. In the join, the stale info series was taken to sway a product whose other factor is 0.

**Fix.** The alternatives that are sure by the zeros of `up`, or that lack nobody, are asked by themselves with nobody left out, and their results page even in a dark group. That holds also under a recorded name, a join, an `and` or an aggregation, as long as no comparison comes after the `or`. A series that `up` is multiplied by for its labels sways no value.

**Test.** `TestUpPagesWhateverStandsBesideIt` and `TestTooFewHostsPageBesideADropThatIsHeldBack` in `internal/ruler`.

**Cost.** Such a rule takes one more query at each step at which it has a result in a withheld group.
