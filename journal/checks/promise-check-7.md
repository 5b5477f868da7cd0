# The seventh independent check of the promises, after the fixes for what testers found

> All 120 promises again after the fixes for what testers found, on 12 seeds, with one new bug.

Somebody who wrote none of the code held `72699019` to all 120 promises, with the recorder and the 25 scripts of [the sixth check](promise-check-6.md), and let no breach pass. **Five runs passed, and seven failed. 22 scripts passed, and three failed.**
No acknowledged sample was found to be lost, but for what a restore or a recovery gives up, and no process crashed. **One bug is new: a collector with a wrong clock saved scrapes 5 s late, and nothing named that.**
The machine's load was up to 216 on 32 cores in the first six minutes, and about 10 for the timed scripts. No seed was run twice. **The roster was changed once more afterwards, in `f061b838`, which this check does not cover.**

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults, or 320 s with a short retention. The last column refers to [the breaches](#the-breaches).

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 25001 | four founders, 20 minutes; a recovery | 290 | 189,538 | 46,523 | 6, 9 |
| 25002 | a short retention | 86 | 47,271 | 7,498 | 7 |
| 25003 | six founders, a short retention | 68 | 48,733 | 13,385 | 8 |
| 25004 | a restore | 60 | 78,393 | 7,561 | 2 |
| 25005 | six founders, a restore | 42 | 100,280 | 9,116 | 2 |
| 25006 | wrong clocks, a restore | 42 | 95,058 | 9,462 | 2, 4 |
| 25007 | a recovery | 48 | 57,886 | 4,885 | 3 |
| 25008 | six founders | 63 | 56,030 | 5,627 | none |
| 25009 | wrong clocks | 57 | 55,556 | 4,859 | none |
| 25010 | six founders, wrong clocks | 28 | 52,833 | 10,427 | none |
| 25011 | 1,100 more declared queries | 47 | 54,506 | 7,470 | none |
| 25012 | five founders | 44 | 56,697 | 9,519 | none |

## The breaches

### New in Vouch

1. **A collector that had started alone, with its clock an hour ahead, corrected its scrapes by 5.1 s too little** (P113, in a script that allows 3 s). Its first correction goes only as far as the reply's round trip proves, and a later one of under 10 s moves no scrape.
   The round trip was not recorded, but one of 5.1 s gives the same correction in simulated time. Seven other wrong clocks held. This has [since been fixed](../bugs/fixed/clocks/a-slow-first-reply-misdates-scrapes.md).

### Known issues

2. [Pushed series whose stale markers a restore had lost](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) stayed absent (P57), in every run with a restore.
3. [An alert that fired several times during an outage of the rules](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md) did not page for its first episode (P86), under two rules. The next episodes paged.
4. One point was shown, and not withheld, though a restore had lost its newest sample (P45), in six answers. [A late sample had taken that turn](../limits/losses-that-look-healthy.md), 0.2 s before it, and gave the value. The two answers that were read named the producer, and had the restore's warning.
5. [A dead pushed target](../bugs/fixed/alerts/dead-pushed-targets-page-late.md) had `up` 0 only at the step 45 s after its scrape was due (P89, in a script).
6. [A healthy host was still named two minutes after its collector had come back on the folder before last](../bugs/fixed/completeness/a-series-in-a-part-of-a-scrape.md) (P111, in a script). The long run ended with one such series named (P57), after the same faults; it was not traced further.

### In the recorder

7. A series that went with its collector's folder was "still absent" (P57). The recorder looked once, 5 s after the kill, and then stopped the collector. The shard ends such a series only once the old one has been silent for 10 s, so the record cannot show whether it would have. It did in a script, after 15 s.
8. A pod was named "without cause" in three answers (P48). Its last eight samples had yet to be delivered, and it had sent no marker, so the cluster could not know that it had ended before the query's window.
9. Answers "lacked samples" of a series that no server had seen (P1, P12, P35, P36, P38 and P45, in up to 377 checks each). Its collector had lost its folder, and raw reads first had the series 14 minutes later, just after an old folder had come back. Only the first three breaches of each promise were printed, and those that were read are all about this series.

## The scripts

None of over 6,000 clean sums of 24 pushers was wrong, while servers failed. All promises that the scripts check held, but for breaches 1, 5 and 6.

- The scripts for the three bugs that were fixed after the sixth check now pass (P93 and P116).
- None of 1,397 questions after nine suspensions lacked a late sample (P115), and 794 random expressions had the values of Prometheus's engine (P30).
- In a flood of writes, answers from summaries had a p99 of 84 ms, where 100 ms is promised (P82). The sixth check's 157 ms did not come again, and is still not explained.

## What was not checked

- Any commit after `72699019`, real power cuts, real agents, a real Alertmanager, a process two formats apart, and any fleet of real size.
- A second reader found that the scripts no longer check two things. One is a bulk load against `--retention-bytes`. The other is [two recovered sides that remove each other](../bugs/fixed/replication/rivals-that-removed-each-other.md), which was then a known issue, so P116 did not hold in full.
- P3, P28, P55, P56, P64 and P65 are checked only as P1 and P12 are, and P88 as P90 and P118.
- The recorder's runs had no TLS. Up to about 10% of a run's points had too many samples in doubt to be checked.
