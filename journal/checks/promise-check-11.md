# The eleventh independent check of the promises, as slabs, programs, zones and teams arrived

> The check of slabs, programs, zones and teams, with random queries beside Prometheus.

Somebody who had written none of the product ran the recorder, and tried the new designs as a user would. The last runs here were on `2b0b2909`. **The check must be repeated after any later fix.**
Other work shared the machine, whose load was between 30 and 190 on 32 cores, so no time here is a benchmark.

No run found a wrong value or a lost sample. Three faults were new:

| fault | state |
| --- | --- |
| [A team's failing rule showed its series to other teams](../bugs/fixed/access/a-teams-rule-error-reached-other-teams.md) | fixed by the checker, so no second person has read that fix |
| [A receipt showed a loss that never was](../bugs/fixed/storage/a-held-verdicts-receipt-showed-a-false-loss.md), and rules held their state through it | fixed. The cause was found by reading, and a test shows it |
| [A pair's dropped series leaves a gap](../bugs/fixed/pairs/a-pairs-dropped-series-leaves-a-gap.md) | fixed since |

## What is newly promised

P1 to P105 stand. The docs add these:

| promise | found |
| --- | --- |
| The loss of one of three zones loses nothing. | held in five losses. The 10 s were not timed |
| A dead server's shards are copied, and it gets a share when it is back. | no loss or wrong answer when a server was given up, twice. Where its shards went was not checked |
| A slow server hands over its work. | not checked, but for the recorder's pauses |
| An incremental backup in a bucket is whole, and restores into a multiple of its shards. | held twice, from 4 shards to 12, with teams and drops |
| A team reads only its own series, rules and producers. | **broken** by a rule's error, and held after the fix |
| A team's limit on series refuses and names only its own. | held. Its other limits were not checked |
| Dropped series end, and nobody is named. | held for collectors. **Broken** for a pair |
| A full server refuses whoever has grown most. | held. After a minute, two new hosts of a healthy job were refused for 4 s too, and named, as when the reserve is gone |

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults. No seed was run twice.

| seed | build | options | faults | samples acknowledged | breaches |
| --- | --- | --- | --- | --- | --- |
| 9431 | `77ce70e7` | | 53 | 54,604 | none |
| 9432 | `77ce70e7` | six founders | 40 | 53,426 | 1 |
| 9433 | `ed66d80f` | a restore | 54 | 101,396 | none |
| 9434 | `ed66d80f` | a short retention, 320 s | 78 | 47,482 | none |
| 9435 | `406ac3dd` | five founders, 1,100 more declared queries | 47 | 53,937 | none |
| 9436 | `3c8be8f7` | four founders | 39 | 53,664 | none |
| 9437 | `7e5448cb` | four founders, a restore | 37 | 115,224 | 2, 3 |
| 9438 | `7e5448cb` | | 52 | 53,952 | none |
| 9439 | `ffb426e1` | six founders | 43 | 54,308 | none |
| 9440 | `b9ea5d54` | a restore | 48 | 116,168 | 2, 3 |
| 9441 | `546f6dc8` | a short retention, 320 s | 67 | 48,717 | none |
| 9442 | `546f6dc8` | five founders, 1,100 more declared queries | 43 | 53,688 | 4 |
| 9443 | `2b0b2909` | four founders | 31 | 52,765 | none |
| 9444 | `53aab069` | four founders, a restore | 43 | 113,711 | 2 |

1. **The system's fault** (P85): the false loss above.
2. **A limit:** [pushed series whose markers a restore had lost](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) stayed absent (P57).
3. **Too little is named at the edge of a restore's lost time** (P35, P36 and P45; three answers in 9437, and five in 9440). A series lacked a sample from just after the backup and was not named, or its host was named and the first step of its gap was shown.
   The six answers that were read all had the warning that this time may be lost, so none of them was clean. In 9440 senders had sent some of the lost samples again. [The cause was traced later](../bugs/fixed/operating/lost-time-passed-for-a-changed-label.md).
4. **One refusal** of `source=summary` as `unplanned`, just after `backfilling` had turned false (P52). Four of six servers had been killed or cut off in the last 6 s.
   That fits [what an earlier fix left](../bugs/fixed/queries/a-declared-query-was-briefly-unplanned.md): no replica within reach has the summaries.

## Random queries, beside Prometheus

A throwaway script pushes 14 hosts to Vouch and to a Prometheus, with 28 or 150 minutes of history: three intervals, jitter, resets, huge and fractional counters, churn, NaN and both kinds of histogram.
Samples are held back, added late, deleted and dropped, and hosts go dark. Some 100 random queries have joins, offsets, subqueries and windows of up to two hours, and part of the plan keeps changing.
Each answer is compared with `source=exact` at its cut, with who is named and withheld, and with Prometheus. A tenth are asked again at their cut. At the end the samples of eight metrics are read back.

| build | servers | faults | compared with exact | with Prometheus | wrong |
| --- | --- | --- | --- | --- | --- |
| `77ce70e7` | 3 | 5 kills, backups, a restore | 2,737 | 2,452 | 0 |
| `3c8be8f7` | 6 | 3 lost zones, a kill, a lost disk | 2,208 | 1,735 | 0 |
| `7e5448cb` | 3 | 6 pauses or restarts of all, backups, a restore | 4,315 | 3,156 | 0 |
| `b9ea5d54` | 6 | 7 lost zones, kills or lost disks, with `--replace-after 10s` | 4,157 | 3,334 | 0 |

Prometheus itself panicked on the metric with deletions, so some of the first run's comparisons show nothing. Later runs held that metric only to `source=exact` and to what was sent.
[The last check's dashboards](promise-check-10.md#dashboards-under-late-samples), with their concurrent writers, had no wrong answer on `ffb426e1` through 13 faults.

## Rules and gateways

- **Dark hosts.** The same 18 rules and pushes went to the new build and to `d8b5a065`, while 15 of 24 hosts went dark, others began to fail, and one of the new servers was killed. In two runs each sent the same 31 pages, within 4 s of the other. No rule on a drop in traffic fired.
- **OTLP.** Exports whose shapes mostly repeat, with zeros left out, flags and swapped points, gave the same 23,000 samples in both builds, twice.
- **Real senders.** Four Prometheus servers, two of them a pair, pushed by both protocols through a kill, a failover and 35 s without servers. The two single ones' 254,281 samples were all there, and the pair's counters never fell.
- **Archives are by name.** One team's `vouch_retention` also archived another's rule of that name. No series or host crossed over. The page on teams now says so.
