# The alert that a cut-off server reads paged people too

**How it showed.** One of three servers was frozen for two minutes. With the example's Alertmanager configuration, `VouchServerAway` reached the pager.

**Found by.** The long tests of `tools/alerts`.

**Cause.** It was a ticket, and the example has one receiver. The alert is only a sign for the server that is cut off, and the example's rules already report a server that is down.

**Fix.** Its `severity` is `none`.

**Tests.** `TestUnknownForLackOfADepotIsOneAlert` and `TestTheWebhookHearsEveryBeatOnceThroughAPartition`, unchanged.
The same run showed that `TestLiveRulesPageWhileOthersCatchUpTenHours` forbade the `VouchAlertsMissed` that the manual promises. It now demands that each of its 300 episodes is listed once.
