# The seven failures of the last check of 0.6

> What each was: two bugs that are fixed, one that is open, and four faults of the simulation's oracle.

[That check](last-check-of-0.6.md) left seven failures that might have been wrong answers. Each seed was read from its producer's batches, and from the samples that were kept and shown.

| failure | what it was | outcome |
| --- | --- | --- |
| seed 2800210: a `through` before an acknowledged `up` | A bug. | [Fixed](../bugs/fixed/completeness/a-lifted-name-let-an-ack-pass.md). |
| the fault scenario `clocks`: a named pusher's group was shown | A bug. It failed in three of six new runs. | [Fixed](../bugs/fixed/completeness/a-late-senders-new-series-withheld-nothing.md). |
| the recorder's seed 280012: clean answers beside a backlog | A bug, if hosts retire within an outage. | [Open](../bugs/fixed/completeness/a-retired-hosts-backlog-is-clean-in-part.md). |
| seed 2800854: a marker without cause | A pusher took over a host that had been silent for 150 s, with a piece that lacked the series. The old value is ended 1 ms before that scrape, in named time, so that it does not stand in another sender's turn. | The oracle allows a marker just before a pushed scrape that lacks a series, if that is a collector's and has missed two turns. |
| seed 2801239: the same | A second collector with a slow clock filled a hole of 19 minutes. The marker keeps its value from lingering into answers that were clean without it. | The oracle allows a marker that comes with the value before it, at a time when the series had no value. |
| seed 2800793: a host passed for complete | Its collector had been retired for days, and a pusher's new series had one sample. The oracle held that series to the dead collector's 5 s. Nothing was missing. | Once a pusher has taken a collector's series over, and no series keeps an interval, its new series may have any first interval. |
| seed 2801406: a group was shown whose only producer was down | Hosts were down after 60 s there, and the step was 60.3 s after a series' only sample. That is [named, and withheld from 70 s](../limits/one-sample-withholds-nothing.md). | The oracle gives a first sample those 70 s, whenever its host is down. |

Seed 2700014 had the symptom of the markers, and neither cause. It is [open](../bugs/open/a-replayed-piece-ends-a-series-early.md).

**A second reading** of the oracle's four allowances, by an independent test, found the first and the third too wide. They were narrowed as they stand above, and not read again.
The second does not check that its marker's time had been answered clean. The fourth follows a limit, and not the interface, which withholds a group whose producers are all named. It matters only if hosts are down in under 70 s.
