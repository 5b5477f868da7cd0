# One Prometheus whose samples came through two relays was a conflict

**How it showed.** A Prometheus remote-wrote to two relays for safety, so every sample arrived twice, unchanged, from two addresses. After six scrapes all its hosts were a `conflict`, and their sums were withheld.

**Found by.** A tester, with a real Prometheus.

**Cause.** [Two addresses that each keep their pace](../../../decisions/completeness/sources.md#senders) proved two senders, even if both had the very same times. That was meant for cloned hosts, which scrape at the same times. But the same times are one schedule, and say nothing either way.

**Fix.** A time that another address has had is no turn of a second sender. Clones are shown by what does tell them from relays: a second value for one time, while two addresses keep their pace. That names them at their second scrape, and no longer at their seventh. No state was added.

**Weighed.**

| option | why not |
| --- | --- |
| Do not hear replays at all | Two relays race. Whichever wins is then heard, which looks like a pool of addresses, and by chance alternates strictly. |
| Mark an address as one that copies | That is state, and nothing says when it ends. A real second sender would be excused beside it. |
| Compare the two addresses' phases | A relay that is some scrapes behind multiplies the jitter of one gap. |

**Test.** `TestOneAgentThroughTwoRelaysIsNoConflict`, with relays that race or lag by five scrapes, a reset and a restart. Against excusing too much, `TestClonesWithTheSameTimesAreAConflictHoweverLateOneIs`.

**Cost.** A sample from an address that is behind another is looked up once more. Clones that agree in every value pass for relays; a scraper's `scrape_duration_seconds` never does.
