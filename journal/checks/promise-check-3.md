# The third independent check of the promises, before the last fixes of 0.3.0

> The check before the last fixes, which also covers PromQL against Prometheus, overload, many rules and retention by size.

Somebody who wrote none of the code held `52cfaad` to the frozen list of 105 promises. The recorder of [the first check](promise-check-1.md) ran on twelve new seeds and checked 58 of them.
Scripts checked the 39 that it never does, seven of them for the first time. No acknowledged sample was lost, and no process crashed.
**One cluster stuck until `vouch recover`, and one answer was clean though it lacked a sample.** Both have been fixed since. [The breaches](#the-breaches) say what became of the others, and [later builds are too slow in a flood of writes](#the-other-promises).
The machine's load was 23 to 260 on 32 cores. The peak fell on the runs of `57cb6278`. No seed was run twice. Fixes were landing throughout, so **this is no check of the final commit**.

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults. "A recovery" means that the faults led to `vouch recover`. The last column refers to the breaches, and the recorder was told to let only 4 and 5 pass.

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 10001 | four founders, 20 minutes; two recoveries | 237 | 281,233 | 38,988 | **1**, 10, 11, 12 |
| 10002 | a short retention, 320 s; a recovery | 84 | 48,541 | 12,654 | 4 |
| 10003 | six founders, a restore | 49 | 91,290 | 7,281 | 4, 5 |
| 10004 | wrong clocks, a restore; a recovery | 43 | 93,681 | 8,638 | 4, 5, 10 |
| 10005 | six founders, a short retention, 320 s | 92 | 48,562 | 13,953 | 4 |
| 10006 | six founders, wrong clocks | 44 | 53,865 | 8,475 | none |
| 10007 | a restore | 25 | 96,306 | 8,087 | 4, 5, 13 |
| 10008 |  | 42 | 57,490 | 13,874 | 4 |
| 10009 | six founders | 58 | 54,782 | 9,452 | 4 |
| 10010 | wrong clocks | 52 | 58,726 | 11,857 | 4 |
| 10011 | six founders, wrong clocks, a restore | 58 | 97,070 | 8,417 | 5 |
| 10012 | 1,100 more declared queries | 54 | 54,215 | 7,259 | 4 |
| 10013 | on `57cb6278` | 42 | 54,095 | 10,707 | **6** |
| 10014 | on `57cb6278`; six founders, a restore | 35 | 114,360 | 21,440 | **5** |

Three more runs on `52cfaad` were made before this check, by an author of the fixes.

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 9302 | six founders; the seed that had found [a scrape saved twice](../bugs/fixed/pairs/pair-half-an-interval-apart.md) | 30 | 53,719 | 10,468 | 4 |
| 9305 |  | 48 | 52,916 | 10,893 | none |
| 9306 | a restore | 55 | 95,252 | 10,362 | 4 or 5, 14 |

## The breaches

### In Vouch

1. **The logs of the plan, the alerts and the placement waited for `vouch recover`, though only one disk had been bad at a time.** A server came back on an old disk, and made a sound server give up its own.
   The cluster stayed so for 17 minutes, until the recovery was made by hand so that the record could be judged. A script repeats this in 80 s, also on `e4d012a`. [It is fixed](../bugs/fixed/replication/an-old-disk-condemned-a-sound-one.md), and the script passes on `4929cdcc`.
2. **A count of 3 was clean where 4 samples were due.** The series had lost one, and had another 3 s off its schedule. [It is fixed](../bugs/fixed/completeness/a-loss-beside-a-late-sample-was-clean.md), and the script passes on `57cb6278`.
3. **A pushed series that had stopped was still named after 15 minutes,** where five are promised. Each freeze of a few seconds began the five minutes again. [It is fixed](../bugs/fixed/completeness/short-outages-kept-a-series-from-ending.md), and the script passes on `57cb6278`.
4. **A healthy host stays absent if a series leaves it while its collector loses its folder.** This was known, and [is fixed](../bugs/fixed/completeness/series-that-goes-with-a-lost-folder.md) but for 6.
   The recorder says this of any host that is absent in one query as the faults end, without waiting the two minutes, and the hosts were not looked up one by one. In 10009 it had passed by the next answers.
5. **A pushed series whose stale marker a restore has lost withholds its groups for five minutes,** where two are promised. On `57cb6278` its state was `gap` and not `absent`, but the panel was refused as before. That was undone, and [it is a known issue](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md).
6. **A host stays absent as in 4 if its collector loses its folder a second time, just after its first batch.** A script repeats this, last on `f3b2140a`.
7. **One flipped bit in a collector's file `producer-label` loses every scrape until the collector reaches a server.** The loss is named. The log of 10013 showed it, and a script loses 15 s of scrapes.
   [What an earlier run had spooled is now kept](../bugs/fixed/ingest/a-damaged-label-file-cost-the-spool.md), but the script still fails on `f3b2140a`.
8. **A pushed target that dies pages late:** 46 s after its scrape was due at an interval of 30 s, and 81 s at a minute, where 30 s are promised. After a single sample it had not paged in 150 s. [It is a known issue](../bugs/fixed/alerts/dead-pushed-targets-page-late.md).
9. **A deploy that changed `image_tag` or `helm_sh_chart` was withheld, and paged.** [It is fixed](../bugs/fixed/alerts/deploys-that-change-labels.md), and the script passes on `57cb6278`.
   The script also expected a host in one zone to replace one in another. That is not promised, so those producers now have the label of a pod too, and pass on `4929cdcc`.

### In the recorder

10. Alerts went on firing for up to 16 s after their series had fallen. The steps are in the time that a recovery had declared as possibly lost, in which rules [keep their state](../bugs/fixed/completeness/lost-time-was-clean.md), or one step after it.
    A script showed that this holds also for a host whose shard lost nothing, and that its dip in that time still pages.
11. `ALERTS` was read 4 s after the recovery that ended 1, and carried each alert's last state over the 11 minutes that were asked for and not yet decided. Each reply warned of just that.
12. In 41 complaints, answers "lacked samples" of one series. No server had seen it: its collector's folder was emptied, and an old copy brought the samples 20 minutes later.
13. "No answer for 12 s", after two faults that came before the restore. The record has answers and acknowledgements all through, at most 2 s apart.
14. Answers just before the restore had samples "that nobody sent". See the second reading.

## A second reading

The records of [the second check](promise-check-2.md) were read again. That of 9306 was not kept.

| complaint | verdict |
| --- | --- |
| its 2, alerts after a recovery | Agreed. All the steps are in the time that was declared lost, and none is an alert that failed to fire. |
| its 3, a series that had not been seen | Agreed. No read had the series until an old folder came back. |
| its 4, a gap that a late sample filled | **Not agreed.** The host lacked a sample and was not named, and only the restore's warning kept the answer from being clean. It is 2 above. |
| its 5, a pod named without cause | Agreed. Its last 13 samples and its marker were first sent 15 s after the answer. |
| 9306, wrong values | Agreed, but without its record. The recorder takes a push that ends after the cluster is lost as never sent to that cluster. In a record that passes, one saved push was given a 503 a millisecond after the loss, and its samples were reported as sent by nobody. A millisecond before, the record passed. The complaints that 9306 printed all concern samples of the last 7 s before the loss, which the recorder took as unsent. |

## The other promises

These ran on real processes with TLS and tokens. In most, 24 producers pushed, their sum was checked three times a second, and a server was killed, frozen or emptied every 20 s. None of over 12,000 such sums was wrong.
The first table has what had never been checked. Its times are from a crowded machine, and small fleets.

| promise | how | result | load |
| --- | --- | --- | --- |
| All of PromQL is Prometheus's, and ties in `topk` are the same on every server. | Prometheus 2.42 scraped, and wrote to Vouch and to the version that Vouch links. All three were pushed counters that reset, churn and NaN, and the last two native histograms. 4,548 random expressions were asked as instant and range queries, of both sources. | Held. None of 18,192 replies differed from the linked version's by more than 1e-8, and 4,592 were from summaries. Where 2.42 differs, in 358 of 14,672, the linked version does too. Summaries leave out the warning about a `quantile` above 1, and once one about conflicting resets of histograms. | |
| An acknowledgement never waits for summaries. | 60 costly queries were being backfilled for all of 40 s, while late samples spoiled them. | Held. The slowest took 40 ms. | 108 |
| 99% of recurring questions are answered from summaries if producers fail, and 95% if a server does. | 60 pushers and three collectors; two kills, two freezes and an emptied disk | Held: all 3,076. With producers failing, the watermark was 14 s old at p99. | 52 to 101 |
| With a server dead or frozen, late samples are acknowledged within 2 s. | The same, from the moment of the fault | Held. The slowest of 1,274 took 1.4 s. | 52 to 101 |
| A hostile reader adds less than 100 ms, and requests and pushes have the stated limits. | Six readers with eight kinds of query, on servers of two cores; 14 limits | Held. The p99 of answers stayed at 12 ms, and that of acknowledgements rose from 20 to 43 ms. The 80,000 points of an OTLP export include its metrics. | 91 |
| Under overload, recurring questions are answered from summaries within 100 ms, and usual producers go first. | 120 clients with one-off queries; 96 senders of 12,000 samples a request; and those with a server killed | Held. All came from summaries, with a p99 of 38, 17 and 57 ms. The slowest acknowledgement took 2.2 s. The flood got 1,454 429s, each with `Retry-After`, and no connection was reset. | 77 to 93 |
| With 20,000 rules, p99 from complete to decided is under 1 s. | 200 pushers and 120,000 decisions; then a kill and a freeze | Held: 92% took under 0.75 s, and none over 1 s. All 1,155 pages came, and no other. | 67 |
| `--retention-bytes` bounds the disk, keeps two hours, and answers warn. | 2.9 million samples over 20 hours, into 8 MiB | Held in 946 answers, and no rule fired on what was left. Beyond the retention [the two sources differed](../bugs/fixed/storage/summaries-outlive-the-retention.md), and both warned. | |

The scripts of the first check were run again, and held but for 3, 4, 8 and 9. They cover imports, the ways and times of absence and ending, limits on series and memory, a lost majority, corrections,
the upgrade from `e4d012a`, reloads and flags, the spool's bound, and access. Three more were added, and held:

- A pair of real Prometheus servers was killed and frozen in turn. No scrape was lost or counted twice, and nobody was paged. The first run failed because it asked for a window from before the first scrape; the script now waits for a full one.
- The disks of one, two and three servers were filled for 35 s. No server exited, and all 4,160,000 acknowledged samples were there afterwards.
- A server joined and was drained, series were deleted, and a backup was restored onto four servers.

All but the floods and the 20,000 rules were run once more on `57cb6278`, where only 1, 8 and the zone of 9 failed.

**After the fixes, a flood of writes slows summary answers beyond the 100 ms that are promised.** The cause was not looked for. Each query now checks its leases with a peer, which is the first thing to try.
All answers still came from summaries, and the hostile reader and the flood of queries held on `4929cdcc`.

| commit | p99 in a flood of writes | load | median, with a server killed too | load |
| --- | --- | --- | --- | --- |
| `52cfaad` | 17 ms | 93 | 1 ms | 77 |
| `4929cdcc` | **183 ms** | 35 | 252 ms | 82 |
| `52cfaad` | 62 ms | 73 | | |
| `f3b2140a` | **128 ms** | 87 | | |

## What was not checked

- The final commit, real power cuts, a process two formats apart, and any fleet of real size.
- Limits that need a large request or a large server: 2 million samples in a push, 32,768 buckets, 2,048 ports, 16 replicas, 500,000 items in a lookup, and slow readers. Nor a flood on two of six servers, or late samples with two servers silent.
- Recording rules and alerts against a real Prometheus, and the full text of PromQL's warnings.
- Between 0.3% and 7% of a run's points had too many samples in doubt to be checked. In a run with a restore, the recorder does not check progress or alerts before it.
