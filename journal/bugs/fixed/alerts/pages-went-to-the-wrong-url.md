# Pages went to the wrong URL, or were dropped behind a 200

**How it showed.** A group of Alertmanagers with the labels `__scheme__` or `__alerts_path__` was sent its pages at the configuration's scheme and path.
And an Alertmanager with `--alerts.per-alertname-limit` drops alerts and answers 200, so an episode that ended before there was room counted as delivered.

**Found by.** A review that read the notifier beside the sources of Prometheus and Alertmanager.

**Cause.** We had written out how a target's labels are merged, in the wrong order. And Alertmanager's reply does not say what it has kept.

**Fix.** `notifier.AlertmanagerFromGroup` now makes the targets. It leaves out a group with an invalid address, which `vouch status` reports.
After posting new episodes, a link asks for the last of each name that has several alerts. Alertmanager takes them in order, so that one stands for all. If it is missing, and others of ours are there, the missing are reported and tried again like any refused alert.
To read the name's whole list each time would take seconds when 40,000 hosts are down. To believe an empty list would replay every episode to a receiver that keeps none.

**What is left.** A limit that other senders have used up, and an episode that is to last under 2 s, go unnoticed.

**Cost.** One small request for each such name in a post, for a second at most. After a failure there is none for a minute.

**Test.** `FuzzPagesGoWherePrometheusSendsThem`, against Prometheus's own notifier, and `FuzzAnAlertThatAlertmanagerDropsForItsLimitPagesOnceThereIsRoom`.
