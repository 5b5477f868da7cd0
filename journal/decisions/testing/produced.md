# Holding answers to what was produced

> Current. Holding answers to what a fleet produced, and not only to what was saved.

An oracle of acknowledged samples cannot see the worst wrong answer: a sum that is exactly right for what was saved, and low because a host's samples never came.
So `tools/faults/produced` is told of every sample that a series *has*, fetched or not, and demands that whatever differs from the answer over those is named, and that nobody is named or withheld without cause.
It was written from [the promises](../../../docs/guarantees.md), and found eleven bugs in [completeness by stream](../completeness/streams.md) on the day that landed, six of them low numbers that passed for clean.

## One ledger, three users

| user | producers | command |
| --- | --- | --- |
| the simulation | real sequencers and spools, remote write by three queues, and OTLP, with ten kinds of trouble drawn from a seed | `go test ./tools/sim -run Fleets -fleets 800` |
| the fault suite | real collectors and gateways, with every trouble at once, and servers killed and frozen meanwhile | `go run ./tools/faults producers producers-kill` |
| a healthy fleet | Debian's Prometheus with four queues, and the OpenTelemetry SDK, through a tap that reads what they send | `go test ./tools/absence -v -run Healthy -for 11m -interval 15s -timeout 30m` |

The ledger knows only when each sample was produced, sent and acknowledged, so the same code judges all three. A collector chooses its own timestamps, so the fault suite reads them back afterwards and
fills the holes. `tools/absence` also goes through the promises on clean answers and absence one by one, against `vouch up`.

**Considered and not built:** declaring each fault's span to the oracle, as the fault suite's older checks do. Causes are instead derived from the ledger, series by series, so a fault cannot excuse more than it touched.
Only a collector's silence is declared, since that need not coincide with any sample.

## What it excuses

- A series that the cluster has not seen, or has seen only once, so that it has no usual interval.
- At steps after a series has ended by one of [the rules](../../../docs/absence.md#when-a-series-has-ended), what it lacked before.

As causes for naming and withholding it accepts a little more than what is missing, because the cluster cannot know better: the namesakes of a refused series, a stale marker whose `up` is still on its way,
a pause without a marker, and a usual delay that has not been shown three times. It does not demand that a group *is* withheld. The older oracles and `tools/absence` do.

## What it found

The [list of bugs](../../bugs/fixed/before-0.4/bugs.md) has each. Low and clean were: a flapping sender's second outage, a new series' lost third sample, an outage before a sign-off, a target that failed across its collector's restart,
the steps between two refusals of a slower stream, and windows over a series that had ended and come back. Named or withheld without cause were: two kinds of series left out of an OTLP export, all time before a
collector that never sealed, the steps that a retired producer had fed, and those that a live producer's ended series had fed. [More seeds](../../checks/seeds.md) found more.

Most first failures were the oracle's own. Each was settled by the promise's words: the 15 minutes of a producer that is silent as a whole count from *its* last sample, and not from each series'.
A wrong guess was that history could show the five minutes after which an overdue series ends. They are the cluster's minutes, since in a backlog one queue may be far behind another, so that test needs `-for 6m`.

## That it can fail

| seeded bug | of 20 seeds | in `producers` |
| --- | --- | --- |
| a failed scrape's markers end its series | 3 | 63 answers |
| refused samples leave no trace | 5 | 41 |
| an overdue series ends at once if its producer carries on | 5 | 19 |
| a short gap is withheld for 15 minutes | 10 | 65 |
| a gap is forgotten once its host is back | 5 | (caught in `collectors`) |
| only the down are named | 7 | (likewise) |

Without them, the first 800 seeds checked 175,931 answers, 74,587 of them clean. Of their points 12.7 million were right, 2.2 million short and named, and 38,216 excused.

## A healthy fleet

Four services of 3 to 24 pods scale up by two, are deployed a quarter at a time, and scale down, over and over, and a label churns every few intervals. Prometheus marks its pods' series stale.
The SDK's pods just stop, so they stay named, and answers about them are right but not clean.

| run | deploys | pods in all | asked | answered | with a group withheld | clean | wrong, or named without cause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 55 s at an interval of 2 s, as in CI | 4 | 134 | 1,487 | all | 0 | 1,102 | 0 |
| 7 minutes at 2 s | 25 | 513 | 11,105 | all | 0 | 4,712 | 0 |
| 11 minutes at 15 s | 8 | 144 | 17,674 | all | 0 | 7,780 | 0 |
| the same, under [the stricter oracle](../completeness/refused-samples.md#a-sample-out-of-turn) | 8 | 144 | 18,157 | all | 0 | 8,027 | 0 |
| the same again, which found [a flaw in pairing](../alerts/partial-pages.md#who-has-been-replaced) | 8 | 144 | 18,190 | all but 9 | 8 | 8,442 | 17 |
| three runs after its fix | 24 | 432 | 54,144 | all | 0 | 24,243 | 0 |

The first run failed, with 2.4% refused: at an interval of 2 s, series that an export left out were taken for gaps. **The SDK's services have 20 pods or more on purpose.** By the promise, a scale-down without
stale markers of more than one pod and more than a tenth withholds the service's sum for 15 minutes. That is withholding with cause, but a small service that autoscales would miss the 99.9%, unless `--absence-for` shortens its `down-after`.
