# A slow catch-up lost an alert's second page

**How it showed.** An alert ended and fired again while no server evaluated its rule. If catching up took over a second from that end to the new start, Alertmanager mostly paged nobody for the second episode.

**Found by.** An independent test of alerts. It had been filed as [a limit](../../../limits/two-episodes-share-one-page.md).

**Cause.** Alertmanager notices an end only at a group's next flush. The episode was sent apart only if it followed within a second, whatever the `group_interval`.

**Fix.** It is also sent apart if the end was decided only after it had begun, and was shown for under half of the time that it really lasted. The link first reads the longest `group_interval` from Alertmanager's status, and sends nothing apart if that much has passed. Without a status it takes five minutes.

To send it apart always was not built. With a short `group_interval` every slow catch-up would page twice.

**Cost.** One request for the status in such a catch-up. The episode pages twice if a flush does fall between the two posts.

**Test.** `TestAnEpisodeThatRulesCatchUpOnSlowlyIsSentApartUnlessAlertmanagerHasFlushed` in `internal/ruler/notify`.
