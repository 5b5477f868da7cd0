# A late episode paged nobody, paged twice, or was only a ticket

**How it showed.** Alertmanager was away for 12 s, so it had an alert of 40 s for less than its `group_wait`. An episode that had paged late paged again as `vouch_episode` when the next began. And one that had been over for 15 minutes was a line in a ticket, whatever its severity.

**Found by.** Independent tests on real processes. The last was a known limit.

**Cause.** Only episodes over 15 s late were made to last. Any that was still on show made room for the next by taking a new label. Lists had fixed labels.

**Fix.** An episode is made to last whenever Alertmanager would have it for over a second less than it fired. One that was sent while it fired leaves the rest of its time to the next, under the same labels. Each rule gets its own list, with the labels that its episodes share.

**Cost.** A resolution can be as late as its page was. `VouchAlertsMissed` can page.

**What is left.** An episode that was first sent after its end still moves to `vouch_episode` if the next begins while it is on show. Its page says that it is over, and nothing else makes Alertmanager speak up for the next.

**Tests.** `TestNoOutageShortensAnEpisode`, `TestTheNextEpisodeNeitherCutsALateOneShortNorMakesItPageAgain` and `TestAListOfMissedEpisodesIsRoutedAsTheyWouldHaveBeen`.
