# A second reading of the checks and limits that changed as the last known wrong answers were closed

> The twins and looser oracles that closed the last known wrong answers, and a limit that was a bug.

A fault test may be replaced only by one as strict, and a limit needs two worlds that send the same bytes. Somebody who wrote none of the changes read those from `4a27b312` to `59c39393` for both.
A finding comes from reading unless it says that something was run. No test had to be restored.

## A limit that its twin did not cover

The limit said that two senders behind one address are never told apart if their scrapes are evenly spaced. Its twin had two scrapers of *one* exporter.
Run with two hosts, whose counters are a day apart and each rise by 1 a second, `sum(rate(requests_total[1m]))` was a clean 17,308. Scrapes 200 ms off the middle of a 10 s interval still passed for even, and 600 ms did not.
The same samples were already a conflict under the name `localhost`, so a clean answer was not the safest default. `cabba9e1` fixed it, and all seven trials are now refused.

## The other limits

| limit | verdict |
| --- | --- |
| [a newcomer hides a death](../limits/a-newcomer-hides-a-death.md) | The twin holds. Run with six hosts, one newcomer hid exactly one of three deaths, and none that came 200 s later. |
| [late pages](../bugs/fixed/alerts/dead-pushed-targets-page-late.md), [a dropped job](../bugs/fixed/completeness/a-sign-off-soon-after-a-move.md), [an ending beside a failure](../bugs/fixed/completeness/an-ending-in-the-millisecond-of-a-failure.md), [a single sample](../limits/one-sample-withholds-nothing.md), [a pair that loses every other scrape](../limits/pair-at-a-change-of-interval.md), the other conflicts | The twins hold. |
| [targets that date their samples](../bugs/open/a-pushed-target-with-its-own-timestamps-is-named.md) | The twins hold. Run with clocks up to 45 s behind, no sample came after a clean answer. But a healthy kubelet that is 20 s behind was named in 86% to 100% of answers, at intervals of 30 and 60 s, which the limit does not say. |
| [a host behind a refused push](../limits/many-senders-pause-absence.md) | The twin holds. The half about a server that takes nobody's samples has only an argument. |
| [an edge that looks like a copy](../limits/an-edge-that-looks-like-a-copy.md) | The twin holds. Its default loses a true page to avoid a false one, though answers warn. |
| [a Pushgateway's failure before its `up`](../limits/pushgateway-failure-before-its-up.md) | The twin has none of the Pushgateway's own series. The limit spoke only of `up`, and now says what the twin shows. |
| a Pushgateway on whole seconds with no count | The twin holds, until the `up` arrives. |
| a pair's own `topk`; pushers without `up` at irregular times; hosts that 0.2 imported | No twin. |

## Oracles that are looser

Each was pointed out by its author.

| oracle | what now passes | verdict |
| --- | --- | --- |
| `tools/worlds` | A clean answer may lack a series that a late sender has, once another's good scrape has lacked it. So it may for an import that just stops. | Each is held to a twin. **Neither is among the limits that users read.** |
| `tools/worlds` | A series that comes back is not owed between two healthy senders' scrapes. | An excuse by rule, for under half an interval. |
| `tools/worlds`, by default | Needless naming, in five families. | Stricter on the whole: it plays all 21 families where it played 6, and asks each cut again after every push. |
| `tools/sim`, `tools/faults/produced` | A removed host may be named for 6 minutes after its collector lost its spool. | Only caution, and a test bounds it. It is not among the limits either. |
| `tools/sim` | A conflict may be named where a pusher's clock is set back. A pushed copy of a scrape completes its series until the next turn. | The first has a twin. Values are checked as before. |
| `tools/faults`, the bulk fleet | Of the late samples in flight, an answer may have the first few of each shard, and not only the first few of all. | Sound. Nothing promises an order between producers' unacknowledged samples. |
| the kubelet's model | A sample that is lost before its container's first arrival does not count. | A series that was never seen is not promised. |
| `plan_rollout.txt` | It asks a step later. | The answer just after the rollout is no longer pinned. |

The replacements in `store`, `uplink`, `receive`, `proxy`, `scraper`, `roster`, `ruler`, `query`, `tables` and the upgrade's scenarios are as strict, or follow a change of design and assert the new behaviour. One of those now lets a push wait 0.3 s after an outage, where none could wait.

## The simulation's oracle of senders

`tools/sim/oracle/senders.go` became both stricter and looser between `61af7893` and `d8b5a065`. Somebody who had not written it took three of the loosenings out again, and played 700 seeds from 40000000 on. The others were read.

| what had come to pass | verdict |
| --- | --- |
| A hidden sample a whole interval after the last shown one, with none shown after it, if the answer ended within 1.55 intervals | **Too loose:** that is a scrape which a clean answer lacks. It is refused again, and no seed needed it. |
| A hole of 93 s around a hidden sample, while no sender had had two samples of the series | **Too loose,** for the same reason. The oracle goes by the real interval again, and no seed needed it. |
| A spool's sample is no news if a pushed copy of a later scrape is there | Kept: seed 40000203 needs it. It moves when a silent host may be named or retired, and no check of a value. |
| A conflict may be named where pushes interleave | Only caution: such an answer is not clean, and its values are checked. |
| Pushes carry a collector's series on | Sound. Debts and hidden samples are still looked for in each clean answer. |

Twelve of the 700 fail alike before and after. None of them loses an acknowledged sample or has a wrong value.
Nine name, count or withhold otherwise than the oracle wants. In three (28, 292, 354) a shard marks a series stale at the first turn that it missed, four minutes later, and the oracle knows no cause for that.
With that marker allowed, two pass. In the third, a sample from a clock that is five minutes behind falls on the marker, and is refused.

Seed 1398 was the oracle's fault. A pushed value 1.2 s before the step supplied that turn, and the host was named. The oracle now lets a pusher that has sent an `up` complete just the steps whose turn it supplies.
The seed has meant other events since `127be6da`. So it was played on the commit before, where it fails without that change and passes with it.

## A seeded bug that had become harmless

`shared-cut-too-old` was moved to the lines of [the one writer](../decisions/summaries/one-writer.md). Run once, it was not caught, which could have been the looser oracle's fault.
It was the patch's: a new cut is never behind the served position, and that made up for it. With that line patched too, the same oracle found 3,309 wrong answers. `copy-taken-as-current` and `stale-cached-point`, which had also moved, were caught. The other seeded bugs were not run.

## New samples of the enumeration

On `66988bdc`, the seeds 9401 and 9402 played 13,860 worlds, some of them twice. One had a wrong answer, and five named too much.
Its simplest form was `replica:ooo,lag=25 replica:ddl,phase=3`, which showed an outdated value. That world passes on `10fd04a5`.
On `59c39393`, seed 9403 played 12,600. None had a wrong answer, and four named too much. One of those, `pusher:fer beside=3`, names a series that has gone.

## Not read

The rewritten tests of `sched/turns` and `sched/spare`, the file of old draws in `tools/sim/testdata`, most of the importer's tests, the changes to the judge and to benchmarks, and the tests that were only added.
