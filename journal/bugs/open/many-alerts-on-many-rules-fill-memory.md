# Many alerting rules on many recording rules fill memory (open)

**How it showed.** A team loaded a chain of 2,500 recording rules, and 2,500 alerting rules that each select differently from its last. With `--memory 1GiB`, the server was at 898 MiB after 40 s.

**Found by.** A developer, on real processes, in looking for [the same mistake](../fixed/recording-rules/a-long-chain-of-rules-fills-memory.md) elsewhere.

**Cause.** An alerting rule's `Watch` keeps a selector for each of those behind it, and nothing counts them.

**Fix.** None has been built. The scheduler asks a watch many times for each step, so binding it anew each time would delay everybody's pages. A limit for the whole server would let one team stop another's rules. It needs one for each team, when its rules are loaded.

**Test.** `TestAlertsOnManyRulesKeepMemoryByTheirNumber` is expected to fail.
