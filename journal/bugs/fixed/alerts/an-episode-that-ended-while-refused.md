# An episode that ended while it was refused never paged

**How it showed.** For a while, a proxy answered 400 to each post that had alerts. An alert fired for 20 s meanwhile. `vouch status` reported the refusal, but afterwards only the resolution was sent.

**Found by.** The tester of an earlier fix, on real processes.

**Cause.** A receipt covers an alert that is refused in every form, lest it hold up others. The episode then counted as sent.

**Fix.** The link remembers such episodes as unsent, and tries each again every 30 s, as after an outage.

**Limit.** That is in memory. If the server stops too, or the refusal outlasts the episode by 15 minutes, the report is all that is left.

**Test.** `TestAnEpisodeThatEndsWhileItIsRefusedIsSentLater` in `internal/ruler/notify`.
