# The twelfth independent check of the promises, on the last commit that changes the system

> The last check of 0.4.0, with every scenario, seeded bug and reproduction, and a double count after forgetting.

Somebody who had written none of the product tried the new designs as a user would, and then ran every check once on `c396b1e5`. By then the checker had fixed two bugs in it.
**On that commit no run lost an acknowledged sample or gave a wrong value.** One scenario missed its limit on speed, and the other failures fit limits that the docs state.

| check | passed | the rest |
| --- | --- | --- |
| the recorder, twelve new seeds | 8 | three broke P57 after a restore, and one P85 at a recovery |
| the fault suite, with 412,486 answers | 89 of 91 | `many-storm` on speed, and `twins` |
| the seeded bugs | 37 of 39 | `ack-before-apply` and `mirror-never-turns` |
| this version's reproductions | 250 of 252 | two do not compile, and [tests stand in for them](changed-checks-10.md#as-strict-or-stricter) |
| the older reproductions | 30 of 30 | |

The eight timed scenarios had 16 cores each, at a load of about 10 to 30. The rest ran together, at a load of 40 to 150 on 32 cores. Nothing was run again after a failure.

## What failed

- **`many-storm`** had a p99 of 119 ms, for 100. `dashboards` passed with 101 ms, only because its bystander took 7. `write-storm` had 94, `write-flood` 53, `rollout` 50, and the other three under 10.
- **`twins`.** A counter was reset 3 s before its leading collector was killed. The other collector's next scrape was hidden, and a gap of 4 s was named. The sample is saved under its sender. That is [a limit of pairs](../../docs/pairs.md#limits), which the scenario does not allow.
- **P57.** [Pushed series whose markers a restore had lost](../bugs/fixed/completeness/a-restore-loses-a-pushed-marker.md) stayed absent, in every run with a restore.
- **P85.** An alert did not fire at two steps whose samples were acknowledged. Its shard stopped within 3 s of them, and `vouch recover` ran. Alerts are unknown in lost time, which fits, but the edge of that time was not traced.
- **`ack-before-apply`** fails its scenario by `values` and `verdicts`, but not by `saved`, which it names. An earlier run did the same.
- **`mirror-never-turns`** went unnoticed. An earlier run, on `1c79cbd3`, had caught it.
- The patch of `watermark-ignores-one` no longer applied. It was moved with its code, and then run.

| seed | options | faults | samples acknowledged | broken |
| --- | --- | --- | --- | --- |
| 9701 | a short retention | 84 | 46,862 | |
| 9702 | a restore | 51 | 113,417 | P57 |
| 9703 | four founders, a restore | 66 | 112,568 | P57 |
| 9704 | six, a short retention | 82 | 46,153 | |
| 9705 | six, a restore, a large plan | 51 | 108,946 | P57 |
| 9706 | | 58 | 54,693 | |
| 9707 | six | 37 | 55,530 | |
| 9708 | five, a large plan | 47 | 54,718 | |
| 9709 | four | 31 | 57,864 | |
| 9710 | a large plan | 39 | 56,891 | P85 |
| 9711 | six | 45 | 53,888 | |
| 9712 | | 39 | 53,869 | |

## Each promise

The numbers are those of [the earlier checks](promise-check-5.md). *Held* means that it was checked under faults and never broke, which is no proof.

| about | held | broken | only by `./test` or reproductions, if at all |
| --- | --- | --- | --- |
| saved samples | P1 to P9, P11 | P9's "no hole", for two collectors in `twins` | P10 |
| answers | P12 to P16, P18 to P21, P23 to P29, P31 to P34 | | P17, P22, P30 |
| missing data | P35 to P38, P45 to P48 | | P39 to P44, P49 |
| plans | P50 to P52 | | P53, P54 |
| faults | P55, P56, P58, P59, P61 to P67 | P57, after a restore | P60, P68 |
| operating | P70 to P75 | | P69, P77 to P79. P76 does not apply to this upgrade, whose three scenarios passed |
| bounds | P83 | P82's 100 ms | P80, P81, P84 |
| alerts | P86, P87, P91, P94 to P97 | P85, at a recovery | P88 to P90, P92, P93, P98 |
| access | | | P99 to P105 |
| added in 0.3 | P112, P115 | | the rest of P106 to P120 |

The docs have promised more since. A build is given where that is not the last.

| promise | found |
| --- | --- |
| The loss of a zone loses nothing, a dead server is replaced, and a slow one hands over. | held in their six scenarios |
| Teams, drops, a full server, and backups in a bucket. | not tried again since [the last check](promise-check-11.md), but for their reproductions |
| A gateway's memory of series changes no sample. | held for 952,000 samples in cut requests, with churn, bad series, resends and kills (`b916b4e2`) |
| A series that leaves memory after two hours changes no answer. | **broken three ways**, below. Values held after the fixes (`b2ce8c60`) |
| Older summaries on disk are only a cache. | held through flipped bits, truncation, a full disk, kills and late samples (`8fcd9456`) |
| With `--linger`, a collector that is stopped in an outage loses nothing. | held in four cases, and it gave up at its limit (`b916b4e2`) |
| Each episode of an alert that ended within 15 minutes pages. | held in the recorder |
| A flooding team rests. | not checked |

## Found on the way

| fault | state |
| --- | --- |
| [A second sender's backlog of forgotten series counted twice](../bugs/fixed/completeness/a-backlog-of-forgotten-series-counted-twice.md) | fixed by the checker, and no second person has reviewed that |
| [A resend revived a forgotten series](../bugs/fixed/completeness/an-old-sample-revives-a-forgotten-series.md) | fixed |
| [A late sample of a forgotten series has its host named](../bugs/open/a-late-sample-of-a-forgotten-series-is-named.md) | open |
| [The same damage on every replica exhausted the servers' memory](../bugs/fixed/storage/lost-spans-multiplied.md) | fixed by the checker, likewise unreviewed, and not tried again on real processes |

The recorder and the scenarios are too short for a series to be forgotten. The first three took four hours of history and a wait of 17 minutes.
In that trial a withheld point's `coverage` also read 0, 0.6 and 0.5 as forgotten series came back, though the same points stayed withheld.

**Earlier builds,** from `b916b4e2` on, ran at a load of 80 to 260.

- Of 17 seeds of the recorder, 11 were clean, and five broke P57 after a restore. Two of those also showed faults of the recorder: it drops a page that came during the backup, and demands scrapes that were delivered only after it.
  The last lost a scrape in a freeze of the whole machine, which the checker caused by exhausting its memory.
- Of 71 runs of scenarios, 12 failed. Five were [the suite's own faults](changed-checks-10.md#two-faults-of-the-fault-suite), and five lost scrapes in that freeze. One of those five also counted a host complete 2 ms past a missed turn, which was not traced.
  `power-cut` called a host absent while it was starved. In `slow`, the server with a lossy link was not seen to stay out of the lead at 3 of 40 looks.
- Random queries through 20 faults gave 11,916 answers equal to `source=exact`, and 9,580 equal to Prometheus's, with none wrong.
- The judge with `--pairs --ruler`, at a twentieth of the fleet, exited with 0 and lost no page (`ef379ec3`).
- A real pair of Prometheus servers with node_exporter had no wrong value in 2,076 answers, through two failovers and a relabelling. Sums were withheld for the 40 s in which the two disagreed.

## Not run

`faults -long`, `tools/alerts -long`, the timed `tools/hostile`, the recorder's wrong clocks, and anything on separate machines. The promises of progress were checked only on small fleets, and [a large one misses them](../runs/both-targets.md).
