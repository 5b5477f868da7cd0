# On an overloaded server, a dead host's page waited for every rule that needs raw samples

**How it showed.** With 3,000 such rules on two cores, `up == 0` paged 160 s after a host had died. That was twice as late as before [rules that have waited were confirmed](alerts-that-cannot-be-confirmed.md).

**Found by.** A tester of that fix.

**Cause.** While a target is silent, a rule on `up` needs raw samples too, and stood in one queue with all the others. A dead host makes each of those take longer, since it must be confirmed.

**Fix.** Rules that read nothing but `up` have a queue of their own. The workers serve both alike, so neither can starve the other.

**Test.** `TestADeadHostsPageDoesNotWaitForAllTheRulesThatNeedRawSamples` in `internal/ruler`.

**Cost.** None. The other rules in such a queue still take up to twice as long while their alerts are confirmed.
