# Of two episodes of one alert in one catch-up, only the last is sent

**How it showed.** While rules stood still, an alert fired, resolved and fired again. Both episodes are in `ALERTS`. Alertmanager heard only of the second, so the host paged once, and with the later start.

**Found by.** The project's own developers or reviewers. Which of them was not recorded.

**Cause.** Alertmanager keeps one alert for a set of labels, and orders its updates by when they arrive. So a batch has only the last word on each, and [what is over is replayed](alert-within-a-catch-up.md) only for that one.

**Fix.** None is possible that is not worse. Three ways were tried on a real Alertmanager, with a `group_interval` of 1 s: both episodes in one request, the first as it was and then the second, and the first as firing, then as resolved, and then the second. Each gave one page. It gives two only if a flush of the group sees the first firing, and a later one sees it resolved. That takes up to two of its `group_interval`s, usually 10 minutes, which Vouch does not know. Meanwhile it would have to say that an alert which may be firing has resolved. Prometheus would send neither episode, as it skips the steps of an outage. [The one page now lasts as long as the longest episode](a-short-episode-hid-a-long-one.md).
A label of its own for the earlier episode would make it a second alert. That was thought through and not built. No server knows which episodes another has already sent, so after a change of the notifying server each would page again under its new name. And it would mostly share one notification with the last episode anyway.

**Closed** by [the outbox](../../../decisions/alerts/outbox.md#several-episodes-of-one-alert), whose receipts tell every server what has been sent. At first the earlier episode was only listed in a `VouchAlertsMissed`. Now it pages under a label of its own.

**Test.** `TestEachEpisodeOfAnOutageFiresForAsLongAsItDid` in `internal/ruler/notify`, and with a real Alertmanager `TestEachEpisodeOfOneCatchUpPagesWithItsOwnTimes` in `tools/alerts`.
