# Checks of 0.5 between its fixes

> Checks of 0.5 between its fixes.

These ran on one busy machine, on the builds that are named. None is a check of the final build.

| check | build | result |
| --- | --- | --- |
| The recorder, ten finished seeds of its various shapes | `fb9150c5` | All failed, on presence after a restart. Some also hid a pair's scrapes, or [lost an `instance`](../bugs/fixed/ingest/a-starting-server-changed-otlp-labels.md). |
| The recorder, four of those seeds | after `8f36f6f9` | Two passed. Two [named a pair](../bugs/fixed/pairs/a-pair-is-named-around-a-failed-scrape.md) though every scrape was shown. |
| Rank, quantile and HyperLogLog bounds under faults; scrubbing | `fb9150c5` | 8,080 points were within their bounds, and 56 damaged segments were mended. |
| 66 fault scenarios beyond those that continuous integration had, without floods and storms | `48e98022` | All passed. |
| Upgrades from 0.3 and 0.4 with a pair, a collector and an import | `fb9150c5` | Raw values were the same. |
| The judge, at 5% of the fleet with pairs and rules | `6c05cd23` | No wrong answer, lost page or lost sample. |
| The recorder, five shapes | `da30c41d` | Three passed. The disaster met [a made-up marker](../bugs/fixed/completeness/a-restore-made-up-a-marker.md), and two later runs of it failed too. On fifteen servers a page came after the recorder had stopped its senders. |
| The recorder, one new seed | `c25d31d8` | It passed. |
| `tools/alerts -long` | `da30c41d` | It passed. |
| The fault suite's 40 seeded bugs | `0e82745e` | All were caught. |
| 381 reproductions | near `4bfc773e` | One failed, for [a time that stayed moved back](../bugs/fixed/queries/a-fixed-time-passed-for-a-panels.md). |
| The 10 reproductions of hangs | `3e5cb8e2` | All passed. After a gap in pushes, dashboards were back in 130 s. |
| Continuous integration, at a load of up to 200 | `b1a77afc` | Three seeds of the simulation failed while starved, and three tests found no ports. `TestCopiesComeFromTheReplicaThatHasDroppedLeast` and `TestALoneSurvivorSaysWhoIsMissingAndShowsWhatItHas` failed, and are not traced. |

Leads that were seen on real processes, and not followed:

- `count({__name__=~"t:.*"})` over new recording rules was empty and clean, two or three times. On three servers with up to 3,000 new rules, that came again only before their first step after the first sample, where it is right: with an interval of a minute, it lasted until the minute was full.
- After a cut of 38 s, `up == 0` fired for three more paired hosts than on `da30c41d`, once.
- Two episodes had three pages, once, as one Alertmanager died and the other returned.
- A series of a churning target stayed withheld for over 70 s after its second sender had stopped, once.
- A team's oversized push that names another team's `instance` withheld the cluster's sum for five minutes.

The recorder audits restored clusters that have no senders, which [a default remote read refuses](../bugs/fixed/queries/remote-read-was-partial-in-silence.md). So it ran as a copy that adds `min_coverage=0`. A second reader found that as strict on samples.

## What the fixes cost

    ONE_URL=1 tools/bench/run fleet.yaml vouch=bin/vouch,3 -- --scale 0.25 --senders 1000 --ruler --brief 0.98 --history 3m --duration 45s

The builds alternated three times on a quiet machine of 32 cores.

| build | cores | MiB | a dashboard's p99 in ms |
| --- | --- | --- | --- |
| `7b64f192` | 3.37, 3.04, 3.32 | 4,718, 4,811, 4,818 | 17.4, 11.8, 13.5 |
| `3e5cb8e2` | 3.09, 3.11, 3.07 | 4,702, 4,968, 4,839 | 11.8, 10.2, 10.7 |
