# The independent check of the promises, repeated after the fixes of 0.3.0

> The same check repeated after those fixes, with a second reading of the breaches that were put down to the recorder.

Somebody who wrote none of the code, and who had no part in [the first check](promise-check-1.md), ran its recorder on `e448efa` with twelve new seeds. The runs checked 58 of the 105 promises.
No acknowledged sample was lost, no value was wrong, no process crashed, and no shard stuck. No new bug was found. One known issue broke a promise in ten runs.
Four runs failed with other complaints, and the record shows each of them to ask for more than is promised.
The machine's load was 12 to 97 on 32 cores. No seed was run twice.

**Two fixes landed after `e448efa`, and these runs did not have them:** `6bd3bd5`, which counts copied results of rules once, and `e4f1e64`, which keeps a late marker.

## The recorder's runs

The recorder, its load and its faults are those of the first check. Unless the table says otherwise, there were three founders and three minutes of faults.
"A recovery" means that the faults led to `vouch recover`. The last column refers to the next section.

| seed | options | faults | samples acknowledged | answers | breaches |
| --- | --- | --- | --- | --- | --- |
| 9201 | a short retention, 320 s; a recovery | 93 | 45,516 | 13,068 | 1, 2 |
| 9202 | six founders, a short retention, 320 s; a recovery | 76 | 46,750 | 13,431 | 1 |
| 9203 | a restore | 70 | 94,933 | 7,073 | 1, 3 |
| 9204 | six founders, a restore | 51 | 94,803 | 9,019 | 1 |
| 9205 | wrong clocks, a restore; a recovery | 32 | 97,243 | 10,584 | 1, 4 |
| 9206 | six founders, wrong clocks | 44 | 54,977 | 7,719 | 5 |
| 9207 | six founders, wrong clocks, a restore | 36 | 98,601 | 13,483 | 1 |
| 9208 | wrong clocks | 42 | 55,158 | 10,055 | 1 |
| 9209 |  | 54 | 54,328 | 8,917 | none |
| 9210 | six founders | 39 | 54,212 | 9,693 | 1 |
| 9211 | six founders, wrong clocks | 36 | 54,837 | 10,816 | 1 |
| 9212 |  | 54 | 53,936 | 9,257 | 1 |

The recorder was told to let only the first kind of breach pass. Unlike in the first check, a page that was lost in an outage would have failed a run, and none was.

## The breaches

### In Vouch

1. **A healthy host stays absent after the faults** if a series leaves it while its collector loses its folder, or a restore loses the stale marker. [It is a known issue](../bugs/fixed/completeness/series-that-goes-with-a-lost-folder.md).
   The recorder excuses every absence in the one query that shows this, so each host was looked up. Each had a series without a marker, which had stopped as its collector's folder was about to be harmed, or in time that a restore lost.

### In the recorder

2. Two hosts' alerts went on firing for up to 12 s after their series had fallen (70 complaints). Every such step is in the 22 s that a recovery had declared as possibly lost,
   in which rules [keep their state](../bugs/fixed/completeness/lost-time-was-clean.md). The recorder expects Prometheus's alerts whenever samples were acknowledged promptly, and that is promised only without faults.
   Nobody was paged falsely. The late end of the alert is real, and is a cost of that fix.
3. Two answers "lacked a sample" of a series, "which was not named". This is reported as a wrong value, but no server had seen the series yet. It began and ended while its collector was cut off, and the collector's folder was then emptied.
   A later fault put an old copy of the folder back, 6 s after the second of those answers, and the samples were then saved. The recorder takes every scraped series as known from the start of the run.
   Both answers named the host, for another series.
4. In two answers, a series that had lost a sample in a restore was not named. A late sample had come 293 ms before the lost one's time, and just outside the window. That left 1.3 intervals between two samples, and it takes 1.5 to miss one.
   Both answers had the restore's warning, and so were not clean.
5. A pod was named "without cause". Its last 13 samples and its stale marker had not been sent yet, and were acknowledged 42 s later. The recorder looks for a cause only within two intervals of the step, and they were older.

## A second reading of the first check

The first check put five breaches down to the recorder. Their records were not kept, so they were judged from the printed complaints and the recorder's source, and from the new runs, in which four of the five came again.

| there | here | verdict |
| --- | --- | --- |
| 5, alerts after a recovery | 2 | Agreed. Every printed step is within about 30 s of a recovery, and is an alert that went on firing. |
| 6, a pod named without cause | 5 | Agreed. For an instant query the recorder leaves the lookback out of its search for a cause. |
| 7, no answer for 20 s | | Agreed. The fault came 103 s before the cluster was lost, and the recorder judges progress only on the queries that follow the restore. So in a run with a restore, progress before it is not checked at all. |
| 8, a gap that a late sample filled | 4 | Agreed, as the answer was not clean. But it is a limit of Vouch too: it knows of a missing sample only by the spacing of the others. By that rule, a sample that is off its schedule can hide a lost one without any restore, and so without a warning. That was not tried, and "Not promised" does not list it. |
| 9, a series that had not been seen | 3 | Agreed. Only series that have been seen are promised. |

The recorder was not changed, so it will make these complaints again.

## What was not checked

- The two later fixes, and the 47 promises that these runs do not reach. The first check's scripts were not run again. They cover TLS and tokens, imports, upgrades, limits, and the real times of absence.
  Its late page for a slow pusher, and its script for the shard that stuck during a move, are among them.
- Answers within 10 s of one loss were timed for only two faults, as the others overlapped or were too short. Both held.
- Between 0.3% and 7% of a run's points had too many samples in doubt to be checked.
- The recorder's own test was not run again.
- All that the first check left out: promises of speed and of shares, `--retention-bytes`, full disks, real power cuts, and any fleet of real size.

## Afterwards

Four more seeds ran on `39a14a4`, which has the two later fixes, with the same allowance. Seeds 9301, 9304 and 9303, which had a restore, held. Seed 9302, on six servers, found
[a pair's first scrape saved twice](../bugs/fixed/pairs/pair-half-an-interval-apart.md). That is fixed, after these runs.
