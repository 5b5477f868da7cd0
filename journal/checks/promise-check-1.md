# The independent check of the promises, during the fixes of 0.3.0

> The independent check of the promises during the fixes of 0.3.0, with each breach and what was not checked.

Somebody who wrote none of the code held the fixes against a list of 105 promises that was frozen at `e4d012a`. An outside recorder checked 66 of them in 22 runs under load and faults, and scripts checked most of the rest.
No acknowledged sample was lost and no value was wrong in the 21 runs that could be judged. Four bugs were found: a shard that stuck during a move, two ways for a healthy host to stay absent, and a page that a fix has delayed.
Fixes were landing throughout, so **this is no check of the final commit**. The machine's load was 30 to 230 on 32 cores. No seed was run twice.

## The recorder's runs

Every node is a process, without TLS. About 45 producers send while servers are killed, frozen, cut off, emptied, rolled back, damaged, joined and drained, and collectors are killed or lose their folders.
The recorder keeps every request and reply, and works out what each answer had to be. Its own test, which corrupts a record in 20 ways, caught all 20.
Unless the table says otherwise, there were three founders and three minutes of faults. The last column refers to the next section.

| seed | commit | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| 9101 | `418f6a7` | four founders, 20 minutes | 278 | 190,625 | 58,877 | 2, 5 |
| 9102 | `418f6a7` |  | 28 | 53,323 | 10,520 | 2 |
| 9103 | `418f6a7` | six founders | 46 | 54,143 | 10,471 | 2, 6 |
| 9104 | `418f6a7` | wrong clocks | 46 | 54,737 | 10,444 | 2 |
| 9105 | `418f6a7` | six founders, a restore | 34 | 98,357 | 11,804 | 2, 7 |
| 9106 | `418f6a7` | a short retention, 320 s | 82 | 45,766 | 11,376 | 2, 3 |
| 9107 | `418f6a7` | a restore | 36 | 96,765 | 10,388 | 2 |
| 9108 | `021bada` | six founders, wrong clocks | 49 | 55,849 | 10,815 | none |
| 9109 | `a366fcd` | a restore | 49 | 95,029 | 6,385 | 2 |
| 9110 | `021bada` | six founders, a short retention, 320 s | 69 | 46,829 | 14,955 | 2 |
| 9111 | `aac7a64` |  | 49 | 54,461 | 7,514 | 2 |
| 9112 | `aac7a64` | wrong clocks | 30 | 54,608 | 8,988 | 5 |
| 9113 | `f5a457e` | six founders | 45 | 53,594 | 10,069 | 2 |
| 9114 | `f5a457e` | 240 s | 65 | 63,385 | 10,278 | 2 |
| 9115 | `f5a457e` | five founders, wrong clocks | 23 | 54,304 | 10,819 | none |
| 9116 | `e52221b` | six founders, a restore | 51 | 92,701 | 11,615 | 2, 8 |
| 9117 | `e52221b` | wrong clocks, a restore | 56 | 134,730 | 9,678 | **1** |
| 9118 | `5846b10` | a short retention, 320 s | 81 | 46,012 | 13,389 | 5 |
| 9119 | `883cbd1` |  | 53 | 53,387 | 8,389 | none |
| 9120 | `aac7a64` | 240 s, upgraded from `e4d012a` by the faults' own restarts | 57 | 64,165 | 13,726 | 2 |
| 9122 | `883cbd1` | six founders | 37 | 55,195 | 11,330 | none |
| 9123 | `883cbd1` | 240 s | 61 | 62,312 | 9,477 | 2, 9 |

The recorder was told to let one kind of breach pass: a page for an alert that began and ended during an outage. It printed none.

## The breaches

### In Vouch

1. **A shard stuck until `vouch recover`, though each disk was harmed only once all servers were ready.** The shard was moving to a newcomer that was frozen. The server that it was leaving came back empty,
   was not refilled for that shard, and said that it was ready. A second owner then came back on an old disk, which left one voter. A script with two emptied disks repeats this on `112fb24` and on `e4d012a`.
   The run was stopped before its last raw reads, from which the recorder learns what collectors saved, so its other complaints, of which those that were read concern such series, could not be judged.
2. **A healthy host is absent for five minutes** if a series leaves it while its collector loses its folder, or a restore loses the stale marker. The promise is two minutes.
   [It is a known issue](../bugs/fixed/completeness/series-that-goes-with-a-lost-folder.md).
3. **The same happened with the folder intact**, if the collector was killed just after its first scrape. [That is fixed](../bugs/fixed/completeness/killed-at-first-scrape-forgot-the-run-before.md): four collectors of four showed it on `aac7a64`, and none on `883cbd1`.
4. **A pushed target's `up` is not always 0 from 30 s after its scrape was due.** A script found this. At an interval of a minute the alert began after 78 s, and after 30 s on `e4d012a`. After a single sample it had not begun in 150 s.
   That is the cost of [not paging for new and removed targets](../bugs/fixed/alerts/pushed-targets-page-as-dead.md), and it breaks the promise as it was written.
   A target at 30 s took 73 s once, where 43 s were expected. A server was frozen at that time, but two trials with repeated freezes delayed no page, so the cause is not known.

### In the recorder

5. After `vouch recover`, alerts went on firing for up to 22 s after their series had fallen. Rules now [keep their state in time that may be lost](../bugs/fixed/completeness/lost-time-was-clean.md), and Prometheus's alerts are promised only without faults.
   Every such step was at a recovery, and no alert fired late.
6. A pod was named "without cause". Its last sample and its stale marker were in fact still on their way, from before the two intervals in which the recorder looks for a cause.
7. "No answer for 20 s." The record has answers all through that time. When it judges a restored cluster, the recorder drops the earlier queries and keeps the earlier faults.
8. A series that lost a sample in a restore was not named. A late sample, 127 ms off the lost one's time, had filled the gap, which cannot be told from jitter. The answer had the restore's warning, and so was not clean.
9. A series "lacked samples, and was not named". Vouch had not seen it yet: its samples came two minutes later, from an old copy of the spool. Its host was named meanwhile.

## The other promises

These ran on real processes with TLS and tokens. In most, 24 producers pushed, their sum was checked three times a second, and a server was killed, frozen or emptied every 20 s. No process panicked, and no such sum was wrong.

| promise | how | commit | result |
| --- | --- | --- | --- |
| An import saves each sample once, resumes, and summaries follow. | Nine hours beneath live series, interrupted four times, with a server killed, and run again; 535 points from each server and source | `418f6a7` | held |
| A series ends only in the listed ways. | Markers with `up` at 1 and at 0, a removed target, an OTLP export without it, and five minutes overdue, pushed and scraped | `418f6a7` | held |
| A producer is absent after 10 s, down after 15 minutes, and retired only in the listed ways. A failing one counts for at most 15 minutes. | Pushers at 2 to 60 s and collectors, with the real 15 minutes and with shorter times by label | `418f6a7`, `a366fcd`, `5846b10` | held; the day until retirement was 90 s |
| A steady delay is waited for, or named. | A sender 25 s late, and a scrape of 14 s | `418f6a7`, `a366fcd` | held |
| A replaced pod is named, and not held against coverage. | Nine kinds of deploy | `418f6a7`, `a366fcd` | held in six. If `zone`, `image_tag` or `helm_sh_chart` changes, the group is withheld and `up == 0` pages, as on `e4d012a` |
| Refused samples are named, and raise an alert. A full server refuses only new series, within `--memory`. | `--max-series`, and 430,000 series into 512 MiB | `418f6a7`, `021bada` | held; the peak was 370 MiB of anonymous memory |
| `explain` is right. A threshold near a sketch's value is decided rightly, in queries and in rules. A query without series is answered at any time. | 30 expressions, nine thresholds, three times | `418f6a7`, `5846b10` | held |
| A shard without a majority is never left out, and other shards go on. | Two servers of six were dead for 150 s | `418f6a7` | held |
| Undecided rules raise one alert. Late samples make corrections, and no page. | Dark hosts, the lost majority, one late sample | `418f6a7`, `5846b10` | held |
| A silent producer's `up` is 0 after 30 s. | Pushers and collectors | `a366fcd` | **broken** (4) for slow and new pushers |
| The upgrade from `e4d012a` is rolling. `status --wait` fails with a server down. `up` resumes, and an emptied server comes back. | Servers, gateways and collectors in turn, with steps back, kills and emptied disks | `418f6a7`, `f5a457e` | held. The old build refuses format 5 and says why |
| Ready means caught up, with summaries. | A restart of all servers | `5846b10` | held, but see (1) |
| A bad reload, or a senseless flag, changes nothing. | Seven configurations, four rule files, six flags | `418f6a7`, `5846b10` | held |
| A spool keeps its bound, and a full one leaves a named gap. | 1 MiB, and 110 s without servers | `e52221b` | held |
| Each token does only its due, and a host speaks only for itself. Renewal and revocation need no restart. Nodes stay on loopback, files are private, and strangers push out nobody. | 160 requests by role, 33 pushes under other names, 7,000 idle connections | `418f6a7`, `5846b10` | held |
| A cut lasts 15 minutes. | Asked again after 880 s, with a restart and freezes | `5846b10` | held |

## What was not checked

- That all of PromQL is Prometheus's, and that an acknowledgement never waits for summaries.
- Every promise of speed or of shares: 95% and 99% from summaries, 20,000 rules, a hostile reader, and floods of queries or writes. Late samples with a frozen server were timed only from 3 s after the freeze.
- `--retention-bytes`, full disks, real power cuts, a process two formats apart, and any fleet of real size.
