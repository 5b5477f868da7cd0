# Two episodes that meet at Alertmanager share one page (a limit)

**How it shows.** An alert ends and fires again during an outage. Its first page stayed open, and the second episode got none. And if an episode is being replayed when the next begins, the second notification is for the old one again, under `vouch_episode`.

**Found by.** The tests of [the outbox](../decisions/alerts/outbox.md#several-episodes-of-one-alert).

**Cause.** Alertmanager notifies once for a set of labels, and an episode that fires now must have the alert's own.

**Fix.** For the first case. Alertmanager keeps the first start when it merges two episodes, which shows it. So a link that has not itself delivered the last episode's end asks after its post, and then sends the new one under `vouch_episode` too.
A link's own memory would not do: another server may have delivered that end, and a successor has none. A successor finds the second alert in the same list, and ends it in time.

**What is left.** The second case, in which there are two pages for two episodes, but both name the first. Nothing changes with `--plain-notifications`, or if Alertmanager's list cannot be read.
An independent test found a third, in one of two runs. If Vouch itself was away, its rules catch up, and it posts the end and the new start between two of Alertmanager's flushes. Alertmanager then has the new start, but pages nobody.
Its list looks the same if a flush did fall in between. So the episode is now sent apart if the end was posted under a second before it, and had really lasted over a second longer. That pages twice if a flush falls in that second, which is under 1 in 300 at the usual `group_interval`. [A slower catch-up](../bugs/fixed/alerts/a-slow-catch-up-lost-a-second-page.md) goes by Alertmanager's `group_interval`.
With a real Alertmanager and a server that was killed for 90 s, the second episode paged once, and had not before. See `TestAnEpisodePagesIfRulesCatchUpOnItJustAfterTheLastOnesEnd` and `TestAnAlertThatFlapsAtEveryStepIsNotSentApart`.

**Cost.** One request for that list after an outage or a change of the notifying server, if some alert has fired twice within an hour. Both alerts stay open until the second episode ends.

**What failed.** At first each link judged alone. An independent test had one of two Alertmanagers away, which paged a third time on its return. So the links to replicas now share which episodes one of them has taken for new: see `TestAReplicaThatReturnsDoesNotPageAgainForWhatAnotherHasPaged`.
A link said so before its post, though. By reading, a replica that heard the end and then died thus kept the other from paging. It now says so once the post is accepted: see `TestAnEpisodePagesThoughTheReplicaThatHeardTheLastOnesEndHasDied`.
That second was at first counted from the end's last repeat, so about one alert in 30 that fired again paged twice. An independent run of `tools/alerts -long` found it. It is now counted from the end's first post, [by any server](../bugs/fixed/alerts/a-woken-server-paged-twice.md). Without the rule a page is lost, which is worse.
A successor also looked only for the newest episode's second alert, and left an earlier one's open for an hour. It now ends those: see `TestASuccessorEndsWhatWasSentApartThoughALaterEpisodeFires`.
Posting the first one's end just before the second was tried, and resolved pages that were rightly open. To wait until Alertmanager has noticed that end would delay a live page by a `group_interval`.

**Test.** `TestEachOfTwoEpisodesThatMeetAtAlertmanagerPagesOnce`, whose second case pins the limit, and `TestAnEpisodeThatAlertmanagerHasMergedPagesApartUntilItEnds`.
