# Readers kept a backlog from shrinking

**How it showed.** 5,000 hosts pushed through Prometheus-like senders to three servers and a gateway, which calm kept 62% busy on two cores. After 45 s without the gateway, 39,000 scrapes were owed, and three minutes later 47,000.
Every dashboard failed, and 104 of 125 pages never came. At 77% the backlog nearly doubled. 0.5 had recovered.

**Found by.** An independent test of overload, on real processes.

**Cause.** Late samples make rules, queries and repairs ten times dearer, and those then took the cores that acknowledging needs. Since the rests of 0.5 were deleted, only their number was bounded, and not their time.

**Fix.** [Rations](../../../decisions/queries/rations.md), which has the profile, what failed, and what it costs. Three leads of a review went with it.

- A mend or a graph that waits for a turn leaves its line when its reader does.
- A read says whether it is a rule's, so a panel on a rule's view no longer gets the alerts' turns. Between servers that is behind the gate `NamedAskers`.
- The readers of a held view are refused once its line of mends is 10 s long. Rules' mends are bounded by their workers.

With calm at 63 to 68%, the same fault's backlog was drained in three runs of three, and no page was lost. Dashboards were back after about 90 and 120 s in two.
**In the third, 39% still failed from 130 s on.** So did 60% in a fourth. Readers' mends held up [the round after the backlog](../../../decisions/queries/rations.md#the-round-after-the-backlog), and they now give way to that too.

**What is left.** Dashboards still fail until that round has ended, up to a minute after the backlog is in. Under `--memory 1664MiB`, a server still called itself full after that fault, and refused 161 of 400 new pods. At 77% the backlog shrinks, but [takes over two minutes](../../open/a-backlog-sustains-itself.md). A whole fleet that is late in a rush at that load still falls behind.

**Test.** `TestReadersLeaveABacklogItsCoresHoweverManyTheyAre` has the rule, on a fake clock. The parts are in `TestOnlyPeopleGiveWayToALongRoundAndOnlyWhileTheyHoldItUp`, `TestOnlyABacklogThatShrinksSlowlyCountsAsSlow`, `TestOnlyTheRulesWhoseOwnHostsAreLateGiveWayToABacklog`,
`TestViewsThatWaitForABacklogGetTheirStepsTogether`, `TestATaskLeavesItsLineWithItsReader`, `TestARuleMendsBesideALongLineAndAPanelOnItsViewDoesNot` and `TestTheLineOfHeldViewsMendsHasABound`.
