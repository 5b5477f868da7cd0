# Many alerting rules on many recording rules fill memory

**How it showed.** A team loaded a chain of 2,500 recording rules, and 2,500 alerting rules that each select differently from its last. With `--memory 1GiB`, the server was at 898 MiB after 40 s.

**Found by.** A developer, on real processes, in looking for [the same mistake](../recording-rules/a-long-chain-of-rules-fills-memory.md) elsewhere.

**Cause.** An alerting rule's `Watch` keeps a selector for each of those behind it, and nothing counts them.

**Fix.** Those selectors count in [the estimate by which an edit is refused](../../../decisions/alerts/room-for-rules.md), of which a team gets a part. The scheduler asks a watch many times for each step, so binding it anew each time would have delayed everybody's pages.

**Test.** `FuzzRulesKeepAboutWhatIsEstimated` and `TestAnEditThatDoesNotFitIsRefusedUnlessItAddsNothing`.
