# Thousands of rules that are confirmed from raw samples make each other's pages late

**How it showed.** One server on two cores had 3,000 rules that need raw samples, and one host of six died. Its page came after 160 s, and in another run not within the 111 s that were watched. With 600 rules it took 59 s.
Before [such rules were confirmed in a long queue](alerts-that-cannot-be-confirmed.md) it took 73 and 85 s, but up to 2,940 false alerts came with it. The machine was busy, so the times are rough.

**Found by.** A tester of that fix.

**Cause.** Rules that need raw samples wait in one queue, and `up == 0` was among them while a target is silent. A rule whose samples are quickly read is now read twice, however long that queue is.

**Earlier attempts.** Rules on `up` alone now have [a queue of their own](a-dead-hosts-page-waited-for-all-rules.md), and the dead host paged after 39 and 47 s. The others still wait. Leaving the check out after 30 s was built first, and gave the false alerts, which are worse than late pages. A queue of its own for the checks was weighed and not built: it would share the same cores, and the true pages of those rules would wait as long.

**Fix.** [The second reading](../../../decisions/alerts/two-readings.md) reads only the missing hosts' samples again if the query is scattered, and rules on `up` are answered from summaries. A small query, or one that cannot be split, is still read twice while it has an alert. That is a matter of capacity, and the 3,000 rules were not measured again.

**Test.** `TestOneMissingHostRaisesNoAlertThoughRawSamplesAreSlow` in `internal/ruler`. The test that stood here demanded a page that the missing host alone had caused.
