# Two episodes that meet at Alertmanager share one page (open)

**How it shows.** An alert ends and fires again during an outage. Its first page stays open, and the second episode gets none. And if an episode is being replayed when the next begins, the second notification is for the old one again, under `vouch_episode`.

**Found by.** The tests of [the outbox](../outbox.md#several-episodes-of-one-alert).

**Cause.** Alertmanager notifies once for a set of labels, and an episode that fires now must have the alert's own.

**Fix.** None. Posting the first one's end just before the second was tried, and resolved pages that were rightly open. To wait until Alertmanager has noticed that end would delay a live page by a `group_interval`.

**Test.** `TestEachOfTwoEpisodesThatMeetAtAlertmanagerPagesOnce`.
