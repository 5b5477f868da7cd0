# The last values of dead hosts can delay a page on a mean or a ratio by five minutes

**How it showed.** Six of twenty hosts died with their memory at 60%, and that of the others rose to 95%. `avg(memory) > 90` and `sum(memory) / sum(capacity) > 0.9` paged after 300 s, where the documents said 45 s. So did `count(up == 0 or ok == 0) / count(up) > 0.1`.

**Found by.** A tester of the fixes to alerting rules, and the last form by the developer who looked into it.

**Cause.** A rule is evaluated over only the hosts that are there to confirm a result. While the last values of the dead are in the lookback and keep the mean within bounds, there is none to confirm. The share has a result, but confirming it leaves out the zeros of `up`.

**Earlier attempts.** None. Evaluating each mean and ratio over the hosts that are there, at every step at which its group is withheld, was built. The first two rules then paged after 45 s. But a steady mean paged falsely when six lightly loaded hosts were cut off for two minutes, which it otherwise does only after five. And each such rule took a slot for raw samples at every step of an outage, when [pages already wait for those](quick-confirmations-delay-pages.md). So it was undone. For the share, only [the plain count](a-count-of-alternatives-missed-dead-hosts.md) was fixed: a part of the alternatives bounds a quotient only if the divisor lacks nothing, and that was not tried.

**Fix.** [The first reading](../../../decisions/alerts/two-readings.md) of every step gives silent hosts their stale markers, on top of summaries. A mean that is true only there pages after 45 s if it was not true of the same hosts when the others went, which keeps the six lightly loaded hosts from paging.

**Test.** `TestTheLastValuesOfDeadHostsDelayNoPageOnAMean` in `internal/ruler`.
