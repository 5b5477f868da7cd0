# A host that was over 330 s late, or late and in bursts, never paged

**How it showed.** Two hosts had a full disk. `min_over_time(disk[1m]) > 90` paged for the one whose samples came 280 s late, and not for the one that was 420 s late.
Nor did any rule page for hosts that were 60 to 80 s late and sent every 10 to 25 s. If such a host had never been on time, it did not page as down either.

**Found by.** Two testers, on real processes. This is what [the fix for late hosts](a-late-host-never-paged.md) left.

**Cause.** A late host's alerts are decided at the step that its samples have reached. But a host counted as late only if the roster had learned its usual delay.
That takes two samples in a row with the same delay, of at most 330 s. Within a burst the delays fall as in a backlog, so such a host stayed absent.

**Fix.** An absent host also counts as late once its samples have kept coming for 30 s without gaining on the present. A backlog does gain, so it still pages for nothing in the past. Nor does a host count that Vouch is keeping waiting.
The roster's rule for delays is as it was, so no answer waits longer.

**The same mistake elsewhere.** Between two bursts the step that a host has reached stands still, while `for` goes by the rule's own steps. So one bad scrape at the end of a request could pass a `for`.
A late host's alert now fires only if it was also true that long before the step that is reached.

**Test.** `TestALateHostThatSendsInBurstsPagesOnceItsSamplesHavePassedTheFor` and `TestAHostThatIsSevenMinutesLatePagesByAShortWindow` in `internal/ruler`. `TestABacklogThatDrainsSlowlyPagesForNothingInThePast` has the healthy case.

**Cost.** While such a host exists, rules that select it take a further reading. A server that restarts needs 30 s to see it again. A host that is 15 minutes late is presumed down, as before.
