# An upgrade tore a pair's scrape

**How it showed.** A cluster of format 7 with a real pair was stopped and upgraded. For about one target in sixty, five of seven series had an extra scrape of the standby, 1.9 s before the owner's. A sum over them was wrong, clean and lasting.

**Found by.** A tester, who rehearsed the upgrade with two Prometheus servers of three queues each.

**Cause.** The owner's newest scrape was partly there at the stop, and the standby's before it still waited. The conversion begins the first term with that newest scrape, and gives the time before to nobody. Samples of such a time were decided series by series, so the standby's found room wherever the owner's piece had yet to come.
They were also decided while each metric was still a target of its own, where a long outage gave away turns.

**Fix.** What has waited is decided only once the targets are whole. It then goes by the target's scrape, or by its metric's if format 7 had given the metrics different leaders (`publish/resumed.go`).
A metric that a standby has led, and that is torn beyond the last answers, is named for an interval, since no seal waits for that standby.

**Wrong guess.** To name such a metric also where answers had been changed the past of three generated hosts.

**Test.** `TestAnUpgradeTearsNoScrapeOfAPair`. About 60 of 1,000 seeds failed before, and none of 2,400 does now.
