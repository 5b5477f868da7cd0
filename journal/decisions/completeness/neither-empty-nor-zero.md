# What is missing is neither empty nor zero

> Current. Groups whose producers are all down, `topk(1, …)` and empty answers, and hosts that went after the time asked for.

## The problem

An outside trial put an autoscaler in front of Vouch. It reads no warnings, and takes an empty 200 for 0. With the busiest queue's four hosts cut off, of seven,
`topk(1, …)` and `… > 100` were empty, and over a rate `topk` gave the runner-up's 60 for 400. After `--down-after`, a service with no host left went from a refusal to 0.

## Options

| | for | against |
| --- | --- | --- |
| Refuse whenever withholding may have changed the choice, or emptied the answer | Never a wrong number. | One absent host of 5,000 refuses every filter and ranking of hosts. |
| **Judge all the producers as one group, as under `max`** | One rule, which users know. | A small dark queue beside a large healthy one still gives the runner-up, with a warning. |
| Never presume a host down | Simple. | A fleet with 11% of dead hosts has no graph for a day. |
| **A host that is down withholds only a group that has nobody else** | The fleet is shown. | Long windows over a service that has gone are refused until it retires. |

Each one-group judgement is an aggregation that is never evaluated (`coverage/asone.go`), so it has the cache, the replacements and the sight through recording rules of any other.

## What I got wrong

- **The zero of `sum by (queue) (x) > 100 or vector(0)`.** No withheld group has its labels, so it stayed. I first withheld it at each step where the left side fell short as one.
  That lists `{}` in the certificate beside series that are shown, and the judge holds that this constant needs no coverage. Now an answer with *only* the constant counts as empty.
- **Down groups must not widen.** Following them up as any other would have one dead host refuse `scalar(x)` or `a and on () b` for a day, and not for 15 minutes. Where an operator drops labels, the wider group is judged itself.
- **A recorded filter** with no series was refused for one absent host, before this too: "no series is shown" was taken for "all are withheld". The generated test found that.
- **Only open absences** was my first plan. But a service that was dark for an hour and came back without a backlog had 45 minutes of zeros, and so did one whose scrapes all failed.

Alerting rules have none of this. Their readings already decide what a dark group may have been.

## A host that went later

A graph that ended 25 minutes before a host died said "1 producer missing". Merely leaving the host off the list would break the certificate: whoever is not named is complete up to the watermark, which was the present.
The fault suite checks just that. So the host becomes required, and the reported watermark stops at its last sample, which is still no earlier than the time asked for. The cut keeps the present as its ceiling.
Rules keep the old list, since they go on from the watermark to their next steps.

## What it costs

With 20 of 2,000 hosts down, a cached `sum by (depot)` and `topk(1, …)` take what they did, 13 to 18 µs. A ranking or a filter by host went from 12 to 21 µs to 57 to 70 µs, since it now lists those hosts as withheld, as it does while they are absent.

Only a `k` that is a number is known to be 1. A query with an `offset` names a host that went before the time asked for, since the watermark must reach that time.

## Tests

`FuzzWhatIsMissingIsNeitherEmptyNorZero` in `ruler` asks 27 forms of random fleets, of saved and recorded series, from both sources. `FuzzAHostThatWentLaterIsNotNamed` is in `query`. Both fail on the code before.
The naive twin of `coverage`, the simulation's oracle, the ledger of what was produced and the judge follow.
The simulation draws no numbers after a refusal, so seeds with a new refusal tell another story from there on.
That is why 7700901 and 16005350 pass now, and nothing was fixed for them. Seed 1449 was taken for the latter's limit, that a pause can pass for an interval, but [was a bug](../../bugs/fixed/completeness/the-time-since-a-stray-passed-for-an-interval.md).
