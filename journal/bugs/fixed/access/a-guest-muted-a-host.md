# One team's series muted another's host

**How it showed.** A team sent a series under another's `instance`, with no `up` of its own. When that host died, `vouch_producer_absent` did not show it, and had lost the labels by which its team is paged.

**Found by.** Independent tests on real processes. It is what [a fix](../alerts/a-shared-name-hid-a-teams-own.md) left.

**Cause.** Such series look like those that one kube-state-metrics has for many teams, and so were part of the source.

**Fix.** They still are, for counting and naming. But a source's presence and labels now go by the series of the team that has its `up`.
Making each team a member would have counted every kubelet once for each namespace. An overdue `up` alone does not count, since one of a sender's queues may stall.
On real processes that page still ended after five minutes, since the guest passed for a sender that had dropped its `up`. What a confined token sends now shows that only for its own team.

**Cost.** Such a source's series of presence gain labels.

**Test.** `TestATeamsSeriesWithoutAnUpDoesNotMuteAnothersHost` and `TestOneTeamsSeriesDoNotEndAnothersSilentUp`.
