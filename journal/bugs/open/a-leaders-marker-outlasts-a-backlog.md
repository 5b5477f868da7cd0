# A leader's marker outlasts its standby's backlog (open)

**How it showed.** A leader's scrape failed while both replicas were cut off, and its backlog came first. Every scrape was shown in the end, but answers over that time named the host as `failing`.

**Found by.** An independent test of recorded histories.

**Cause.** The leader's stale marker is published while the standby is silent. The standby's value later goes in beside it, so the series is missing from the marker until the next value. That was 127 ms here, and is named.

**Not fixed.** The marker would have to be taken back, and a published series only grows. That was not tried.

**Test.** `TestTheWorldsOfKnownIssues`, which is expected to fail. Since each turn went to one sender, this is left only where the series have no `up` at all, as a recording rule's.
