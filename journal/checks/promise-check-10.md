# The tenth independent check of the promises, as serving was replaced

> The check as serving was replaced, with dashboards under late samples, backlogs and deletions.

Somebody who wrote none of the product's code ran the recorder and a second workload, while gathered pieces, columns in memory, a quieter log and [one writer for each summary](../decisions/summaries/one-writer.md) arrived.
The last runs were on `59c39393` and, after one more small fix, on `aef1d448`. **The check must be repeated after any later fix.** Other work shared the machine, whose load was mostly between 40 and 160 on 32 cores, so no time here is a benchmark.

No run found a wrong value or a lost sample. One fault was new, and is fixed: [a query with an offset waits](#a-query-with-an-offset-waits).

## The recorder's change

[Seed 9306](untraced-failures.md) was indeed the recorder's fault. But the proposed excuse went only by the cluster's own reads, so it would also have excused a cluster that mislaid a whole series for a while.
[The patch](recorder-0.4.patch) now also demands that the series' whole life lies inside one fault of its collector's spool. That record passes with it. The excuse has no scene in the recorder's own test, and nobody else has read the narrower form.

## The recorder's runs

Unless the table says otherwise, there were three founders and three minutes of faults. No seed was run twice. The one writer is in the builds from 9415 on.

| seed | build | options | faults | samples acknowledged | breaches |
| --- | --- | --- | --- | --- | --- |
| 9401 | `09e10ee7` | | 32 | 54,692 | none |
| 9402 | `09e10ee7` | six founders | 33 | 55,437 | none |
| 9403 | `5d629bda` | a short retention, 320 s | 74 | 47,548 | 1 |
| 9404 | `66988bdc` | a restore | 30 | 111,143 | 2, 3 |
| 9405 | `5178b2c5` | five founders, 1,100 more declared queries | 36 | 54,505 | none |
| 9406 | `c60bf1b1` | four founders | 37 | 53,135 | none |
| 9407 to 9414 | | | | | no verdict: the machine's disk was full, and broke the record or the build |
| 9415 | `127be6da` | a short retention, 320 s | 60 | 45,724 | none |
| 9416 | `4e44a097` | a restore | 22 | 110,344 | 2 |
| 9417 | `10fd04a5` | five founders, 1,100 more declared queries | 41 | 53,986 | none |
| 9418 | `ba5d24b1` | four founders | 55 | 54,787 | none |
| 9419 | `32ff19d9` | | 46 | 57,448 | none |
| 9420 | `557d71b5` | six founders | 36 | 54,877 | none |
| 9421 | `7afeb859` | a short retention, 320 s | 64 | 48,469 | none |
| 9422 | `f0bd319e` | a restore | 45 | 109,294 | 2 |
| 9423 | `6f184c99` | six founders | 36 | 55,569 | none |
| 9424 | `59c39393` | a restore | 48 | 96,997 | none |
| 9425 | `59c39393` | a short retention, 320 s | 86 | 47,558 | none |
| 9426 | `59c39393` | | 55 | 56,007 | none |
| 9427 | `59c39393` | six founders | 34 | 56,320 | none |
| 9428 | `59c39393` | four founders | 56 | 55,719 | none |
| 9429 | `aef1d448` | five founders, 1,100 more declared queries | 36 | 54,199 | none |
| 9430 | `aef1d448` | | 59 | 54,216 | none |

1. **Still a breach of P86 as it is written:** three times, the earlier of [two episodes in one outage](../bugs/fixed/alerts/two-episodes-in-one-catch-up.md) did not page by itself.
2. **A limit:** [pushed series whose markers a restore had lost](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) stayed absent (P57).
3. **As the interface has it, which the recorder does not follow yet** (P45, 364 answers). A series without `up` had a gap after the restore. A late sample of another series of its metric fell on that gap's first turn, and so "took its turn".
   The host was named, and its group was not withheld. A small script with the same samples shows the same, and withholds the group if the gap begins at another turn. So one stray sample can excuse a whole gap from coverage.

## Dashboards under late samples

The second workload is a throwaway script. Forty hosts push every 5 s, with half an hour of history: counters that reset, pods that churn, stale markers, both kinds of histogram, NaN and infinities.
Two depots go dark for up to a minute and then send their backlogs. Three writers add samples up to 25 minutes late, one deletes some, and half of the plan keeps changing. From `f20e192e` on, each scrape comes in five queues.
Servers are killed, frozen or emptied one at a time, chosen at random, or all are killed. Three viewers ask 40 to 53 queries.

- After each late sample or deletion, every server is asked at once, and held to arithmetic.
- A third of the summary answers are compared with `source=exact` at their cut, with who is named and withheld. A fifth of all answers are asked again at their cut, up to 45 s later.
- Afterwards every server must answer the fixed half of the plan from summaries. From `f20e192e` on it must also have just the samples that were sent, of four metrics.

With `repair-counts-twice` and `stale-cached-instant` seeded, it reported over 3,000 wrong answers.

| build | servers | faults | answers held to late samples | compared with exact | wrong |
| --- | --- | --- | --- | --- | --- |
| `5d629bda` | 3 | 3 | 542 | 661 | 0 |
| `66988bdc` | 6 | 4 | 1,964 | 1,281 | 0 |
| `c60bf1b1` | 6 | 6 | 2,766 | 1,756 | 0 |
| two drafts of the one writer | 6, 3 | 12 | 3,330 | 2,441 | 0 |
| `f20e192e` | 3 | 10 | 1,398 | 1,702 | 0 |
| `127be6da` | 6 | 8 | 2,341 | 1,222 | 0 |
| `bc0ff35f`, up to 90 minutes late | 3 | 0 | 930 | 931 | 0 |
| `bc0ff35f` | 6 | 7 | 3,577 | 1,781 | 0 |
| `10fd04a5` | 3 | 7 | 2,113 | 2,204 | 0 |
| `f0bd319e` | 6 | 8 | 2,894 | 1,548 | 0 |
| `59c39393` | 6 | 5 | 3,223 | 1,884 | 0 |
| `59c39393` | 3 | 7 | 1,150 | 1,183 | 0 |
| `aef1d448` | 6 | 4 | 3,208 | 1,694 | 0 |

With the one writer, about half of the repeated cuts are answered from raw samples, where under a tenth were.
One join failed for a duplicate series. Its reply was not kept, but the workload joins on `instance` with pods that churn, in five queues.
A new pod's sample that overtakes the old one's marker gives just that error, as in Prometheus: `TestAJoinFailsOnlyWhileANewPodHasOvertakenTheOldOnesMarker`.
Reading found no path that yields one series twice. A store joins its catalogs by labels, shards share no producer, a reading splits producers by a matcher and its inverse, and summaries fail a check if a series has two values.

## A query with an offset waits

Two runs had one 429 each with no fault near, and both were for `sum(g offset 2m)`. So the viewers were given only that and `sum by (depot) (g)`, both declared, on `524bd518`.
In 30 s, 18 of about 700 questions with the offset took from 0.3 to 2 s, and none without it did. Without the late samples, which were of another metric, none was slow. No value was wrong.
Samples after the offset window made its step look out of date, which `3c8eff5a` fixed. On `59c39393`, none of about 1,150 such questions took 0.3 s.
