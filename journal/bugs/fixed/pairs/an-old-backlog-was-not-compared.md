# A replica's backlog of over 15 minutes was not held to one view

**How it showed.** A replica was 1,000 s late, and a series came back for it a few seconds sooner than for the other. Answers for those seconds were clean without it, in 16 of 4,000 worlds.

**Found by.** A reading of the journal, and then worlds with such a lag.

**Cause.** [The comparison](../../../decisions/pairs/one-view.md) settles each time after 15 minutes, and never looked at it again.

**Fix.** A late sample that begins or ends a series reopens the time from there on, for up to two hours back. Nothing is settled while a late sender is still catching up. None of those worlds is wrong now.
A Prometheus keeps no older backlog. One from a collector's spool still has only the splice's own naming, as have an import and the time of series that have left memory.

**Test.** `TestAnOldBacklogIsHeldToOneViewToo`, and the family `late`.

**Cost.** A series with several senders keeps 16 bytes for each stale marker for two hours, where it was half an hour. Six more of the 4,000 worlds name a few seconds that lack nothing, as a shorter lag does.
