# A pair is named around one replica's failed scrape (open)

**How it showed.** Twice in recorded runs, answers named a pair's host though they had every scrape. Once, [a leader's marker had outlasted a backlog](a-leaders-marker-outlasts-a-backlog.md). This is the other case.

**Found by.** An independent test of recorded histories.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None, as its trigger is not known.
