# A short last episode in a catch-up could lose the page of a long one before it

**How it showed.** It was found by reading. While rules stood still, an alert fired for 4 minutes, resolved, and fired for 15 s. Alertmanager was told that it would end in 15 s, and it looks at a group that already has alerts only once in each `group_interval`. So it would seldom have paged.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** A batch has only the last word on each alert, and [what is over was replayed](alert-within-a-catch-up.md) for as long as that last episode had lasted.

**Fix.** The alert is shown for as long as the longest of its episodes that nobody has heard of, up to 5 minutes.

**Test.** `TestEachEpisodeOfAnOutageFiresForAsLongAsItDid` in `internal/ruler/notify`.

**Cost.** A new episode in those minutes resolves only when they are over.
