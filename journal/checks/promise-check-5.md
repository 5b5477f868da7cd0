# The fifth independent check of the promises, during the last batch of fixes of 0.3.0

> The check during the last batch of fixes, on 51 seeds, with an upgrade, TLS, failing calls and two Alertmanagers, and 15 more promises.

Somebody who wrote none of the code repeated [the fourth check](promise-check-4.md) against the same frozen list of 105 promises, and added 15 that are new. The recorder ran on 27 new seeds on `9db10ea0`, and on 24 on `d1f8fdbb`, which has the first fixes of the batch.
It was told to let no breach pass. **16 and 15 of those runs passed, and the others failed.** Together they had 2,652 faults, 3.4 million acknowledged samples and 486,709 answers.
No acknowledged sample was lost, but for what a restore or a recovery gives up. No answer was found to be wrong and clean in format 5, and no process crashed.
**One new bug mattered: an Alertmanager that came back got old posts last, which resolves live alerts and pages for ended ones.** Two small ones were seen once each.
The machine's load was 60 to 197 on 32 cores, and the ten that this check had were overloaded. No seed was run twice. **This is no check of the final commit.**

## The recorder's runs

Unless the table says otherwise, there were three founders and two to three minutes of faults, or 320 s with a short retention. A + marks a run in which more was laid over the unchanged recorder: the faults named, and checks of P106, P107 and, from 21101 on, P110.
An upgrade begins on `e4d012a`, takes one server back once, and has collectors and gateways of both builds. "Failing calls" are errors or kills that `strace` injects into calls on files, on one, two or all servers, or on a collector.
The last column refers to [the breaches](#the-breaches).

On `9db10ea0`:

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 21001 | four founders, 20 minutes; two recoveries | 256 | 190,812 | 41,043 | 5, 9 |
| 21002 + | six founders, TLS | 35 | 54,097 | 7,324 | none |
| 21003 + | an upgrade with TLS, and no other fault | 5 | 46,108 | 7,152 | none |
| 21004 | a short retention | 78 | 46,808 | 13,366 | none |
| 21005 | six founders, wrong clocks | 41 | 54,323 | 10,602 | none |
| 21006 + | four founders, deletions during moves; a recovery | 35 | 54,946 | 3,999 | none |
| 21007 | six founders, a restore | 35 | 98,782 | 10,112 | 4, 10 |
| 21008 + | collectors' wrong clocks, reloads and faults in an outage | 44 | 54,243 | 9,738 | 11 |
| 21009 |  | 33 | 52,670 | 10,559 | none |
| 21010 + | four founders, an upgrade under all faults; two recoveries | 53 | 57,545 | 9,685 | 5, 16 |
| 21011 + | five founders, two disks lost at once; two recoveries | 44 | 48,799 | 6,605 | none |
| 21012 + | four founders, TLS, a short retention, moves, deletions, wrong clocks | 61 | 46,398 | 8,298 | 6 |
| 21013 | six founders, a short retention; three recoveries | 86 | 59,118 | 17,983 | 12, 13 |
| 21014 | wrong clocks, a restore; a recovery | 58 | 82,727 | 7,637 | 4 |
| 21015 + | four founders, faults in pairs | 51 | 54,186 | 8,973 | none |
| 21016 | six founders | 44 | 52,680 | 7,785 | none |
| 21017 | wrong clocks | 25 | 54,307 | 10,765 | none |
| 21018 | a restore; a recovery | 38 | 94,688 | 6,709 | 4 |
| 21019 | 1,100 more declared queries | 37 | 53,898 | 8,280 | none |
| 21020 | six founders, wrong clocks, a restore | 39 | 100,537 | 8,938 | 4 |
| 21021 | five founders | 56 | 54,091 | 5,718 | none |
| 21101 + | failing calls on files, deletions | 16 | 56,451 | 13,639 | 7 |
| 21102 + | four founders, failing calls, moves, lost disks | 36 | 54,230 | 11,282 | none |
| 21103 + | four founders, failing calls, moves, deletions | 38 | 49,976 | 7,427 | none |
| 21104 + | an upgrade, and then a restore | 46 | 90,950 | 6,432 | 4 |
| 21105 + | two disks lost at once, failing calls; a recovery | 31 | 45,285 | 6,326 | none |
| 21106 + | six founders, moves, deletions, partitions | 32 | 50,599 | 6,704 | none |

On `d1f8fdbb`:

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 22001 | four founders, 20 minutes; three recoveries | 280 | 191,826 | 34,671 | 9, 14 |
| 22002 + | six founders, TLS; a recovery | 39 | 60,928 | 3,801 | none |
| 22003 + | an upgrade with TLS, and no other fault | 5 | 48,244 | 4,043 | none |
| 22004 | a short retention | 70 | 46,355 | 8,448 | 11 |
| 22005 | six founders, wrong clocks | 55 | 57,118 | 6,436 | none |
| 22006 + | four founders, deletions during moves; a recovery | 37 | 57,283 | 5,830 | none |
| 22007 | six founders, a restore | 38 | 100,280 | 8,523 | 4, 9, 15 |
| 22008 + | collectors' wrong clocks, reloads and faults in an outage | 43 | 55,547 | 10,157 | none |
| 22009 + | four founders, failing calls, moves, deletions | 38 | 49,809 | 5,278 | none |
| 22010 |  | 43 | 54,721 | 8,692 | none |
| 22011 + | four founders, an upgrade under all faults; a recovery | 59 | 53,292 | 5,614 | 8 |
| 22012 + | five founders, two disks lost at once; a recovery | 47 | 52,109 | 8,266 | none |
| 22013 + | two disks lost at once, failing calls | 32 | 55,253 | 7,947 | none |
| 22014 + | four founders, TLS, a short retention, moves, deletions, wrong clocks | 61 | 50,686 | 8,581 | none |
| 22015 | six founders, a short retention; a recovery | 82 | 47,612 | 12,097 | none |
| 22016 | wrong clocks, a restore | 48 | 99,275 | 6,576 | 4 |
| 22017 + | four founders, faults in pairs | 33 | 56,302 | 7,316 | **2** |
| 22018 | six founders | 67 | 53,255 | 9,437 | none |
| 22019 | wrong clocks | 33 | 52,626 | 8,262 | none |
| 22020 + | an upgrade, and then a restore | 33 | 91,937 | 6,869 | 4, 8 |
| 22021 | a restore | 30 | 101,597 | 11,376 | **3**, 9, 11, 15 |
| 22022 | 1,100 more declared queries | 48 | 54,043 | 7,602 | none |
| 22023 | six founders, wrong clocks, a restore | 53 | 92,570 | 7,931 | 4 |
| 22024 | five founders | 25 | 54,977 | 9,875 | none |

Three earlier runs on `1a626c2b` were not recorded before. Their failures were not diagnosed in this check.

| seed | options | faults | samples acknowledged | answers | result |
| --- | --- | --- | --- | --- | --- |
| 12001 | | 40 | 54,511 | 10,199 | passed |
| 12002 | six founders | 47 | 54,583 | 9,809 | **Failed P57:** a collector's host was still absent as the run ended. A killed run's request had [landed late](../bugs/fixed/completeness/a-series-in-a-delayed-request.md), with a new series. |
| 12003 | a short retention | 69 | 46,100 | 14,511 | **Failed P8:** 12 scrapes were never saved. They are still in the spool: the collector was stopped while it waited to retry, and now retries at once when it is. |

## The breaches

### In Vouch

1. **An Alertmanager that had been out of reach was told that a live alert had resolved, and that an ended one fired** (P86). A script found it, as the recorder has one Alertmanager that never fails. [It is fixed](../bugs/fixed/alerts/old-posts-reached-alertmanager-last.md).
   On `4bb5b2ea`, with the first form of that fix, nine of ten outages of 8 to 29 s were harmless. In the tenth, a stand-in's first post hung for some seconds and then arrived, after another server's newer one. A stand-in now begins with an empty post, and the author of that change saw the same script pass once. **This check did not repeat it.**
2. **A declared query was refused with `source=summary`, 0.2 s after the same server had said that the backfill was over** (P52). The reason was "the plan is changing", and 1.4 s later it was answered.
   Two servers' logs were partly cut off, and a third had just rebooted. Four ways to that were later [found and closed](../bugs/fixed/queries/a-declared-query-was-briefly-unplanned.md).
3. **One scrape was dropped, and its gap was named** (P8). A bit had flipped in both of a collector's files of the producer label, and it started while the cluster was away. It then goes by the file that has no checksum, and drops what it has scraped once the cluster corrects it. That is now [fixed in part](../bugs/fixed/ingest/both-copies-of-a-label-damaged.md).
4. **Pushed series whose stale markers a restore had lost stayed absent** (P57), in all runs with a restore but one. [It was a known issue](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) on both commits.
5. **Alerts went on firing in time that a recovery had declared as possibly lost** (P85). [It is fixed](../bugs/fixed/alerts/lost-time-holds-the-alerts-of-other-shards.md), and did not come again on `d1f8fdbb`, in runs with eight recoveries.
6. **An alert fired twice during an outage of the rules, and only the second time was sent** (P86). [It was a known issue](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md).
7. **Cuts expired after failed renames had made the servers reopen their replicas** (P107). That is [a restart](../limits/restarts-end-cuts.md), though no process ended.
8. **Bugs of 0.2 showed before the format had risen.** A pair's short gap was not named (P35), and the two builds differed in the last bit of a sum of histograms at one cut (P25). Neither came after the rise.

### In the checks

9. Answers "lacked samples" of a series that no server had seen. Raw reads lacked the whole series until its collector came back on an old folder, or a restore had lost all of it. Once the recorder is told so, those complaints go.
10. A server had samples "that nobody sent", just before a restore. Their pushes were in flight as the servers were lost, and the recorder forgets those.
11. A collector's host was "still absent" seconds after that collector's last fault, where two minutes are promised. In 21008 and 22021 every series had its marker in the end.
    In 22004 one had none, but the recorder stopped the collector 7 s after its start. A script with the same damage was clean after 10 to 16 s, on both commits.
12. A sample was "acknowledged and lost". It had got a 400 that named it as older than `--max-late`, after an outage, and the recorder misread that reply.
13. A series stayed absent after its marker had been refused as too old. Five minutes are then due.
14. A group was "shown without" a host, which was named. The series that it lacked had been missing for over 15 minutes, and so no longer counted against coverage.
15. "No answer for over 10 s", after faults that came before a restore. The record has successes within that time.
16. A collector of 0.2 exited on a spool that the new build had written. That is documented, and the attack no longer does it.

## The other promises

The 29 scripts of the earlier checks ran with TLS and tokens on `9db10ea0`, and all but the two that are timed ran on `d1f8fdbb` too. They held, but for these:

| promise | result |
| --- | --- |
| A silent producer's `up` is 0 from 30 s after its scrape was due (P89). | **Failed** for pushed targets on both, as before: 46 s, 81 s, and not in time after a single sample. [It was a known issue](../bugs/fixed/alerts/dead-pushed-targets-page-late.md). |
| `--retention-bytes` bounds the disk for raw samples (P84). | **Failed** on `9db10ea0`, by the script's mistake: it counted the 2 MiB file `reserve`. The samples took 7.2 MB of 8.4. Without that file, and without the tenth of slack that it had, it passes on both. |
| Dark hosts page nobody falsely (P87). | **Failed** on `d1f8fdbb`. A rule on a low sum fired at the cluster's very first step, before some hosts had ever been seen, which is not promised. With the rules loaded 12 s later it passes. |

In a flood of writes, recurring questions had a p99 of 44 ms (P82), and 80 ms with a server killed too. In a flood of queries it was 7 ms.
With 20,000 rules, all 120,000 decisions took under 0.5 s (P98), at a load of 27. Queries on sound shards went on when another had lost its majority (P66), which had failed in the fourth check.

New scripts, on both commits:

| attack | result |
| --- | --- |
| Two real Alertmanagers. Each is killed and frozen in turn, while servers die, are cut off for 160 s, or reach only one. | Every beat was paged and resolved in time, and no other alert came. **Some were heard twice,** which is breach 1. None was on `4bb5b2ea`. |
| Deletions while shards move, in three joins and three drains, with a server of the move killed or frozen. | Held, also after a crash of all and a restore. On `9db10ea0`, 36 of 39 deletions were acknowledged during a move. |
| All volumes are rolled back: once, twice, with the collectors restarted, and without a reboot. Then all are emptied. | Held: every answer about a lost time had a warning, also after a lost disk and a crash. A first form of the script expected the cluster to go on without a reboot. It then waits for `vouch recover`, which [recovering.md](../../docs/recovering.md#lost-and-damaged-disks) now says. |
| A bit flips in every file of a collector, and a series goes meanwhile. | Held. A sound spool was kept. |

## Promises that were added

They come from the README, [the guarantees](../../docs/guarantees.md) and [the changelog](../../CHANGELOG.md). The first 105 are unchanged.

| | promise | found |
| --- | --- | --- |
| P106 | Once a change of the rules is acknowledged, no server answers by the old ones. | held |
| P107 | A deletion ends an earlier cut only for queries that may read what it deleted. | held, but for breach 7 |
| P108 | If a server cannot reach an Alertmanager, the next one notifies too, and `vouch status` says so. | held, but for breach 1 |
| P109 | Once a collector shows that volumes were rolled back or all founders emptied, answers name that time as lost, for good. | held |
| P110 | Every answer that reads time which may have been lost has a warning. None has it unless a disk, a restore or a recovery gave cause. | held |
| P111 | A scraped series whose collector has forgotten it gets its stale marker from the shard. | held |
| P112 | A failed read or write is never taken for lost data, and loses nothing. | held |
| P113 | A collector with a wrong clock saves its scrapes at the right times, or their loss is named. | held |
| P114 | An alert that began and ended while rules caught up is sent. | held, but for breach 6 |
| P115 | A server that wakes from a suspension gives no answer by its old leases or its old time. | not checked |
| P116 | A collector keeps to one cluster. Two sides that have each recovered without the other refuse queries and samples once they meet. | not checked |
| P117 | The retention is shortened only once every founder has been given the flag. | not checked |
| P118 | A few missing hosts neither raise nor resolve an alert that they could account for. | not checked |
| P119 | A jump of the servers' clocks is not followed while half of the collectors are over a minute behind it, and deletes nothing. | not checked |
| P120 | A recorded name has what was sent under it too, or the answer warns. | not checked |

## What was not checked

- The final commit, and any fix after `d1f8fdbb` but that for Alertmanager.
- Limits on the size of files and on open files. The machine did not let them be lowered for a running server, so the 31 such faults of 21101 and 21102 did nothing, and are not counted.
- All that [the third check](promise-check-3.md#what-was-not-checked) left out, such as real power cuts and any fleet of real size.
