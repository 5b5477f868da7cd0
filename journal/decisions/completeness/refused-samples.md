# How long a refused sample is missing

> Current. How long a refused sample is missing, samples out of turn, and what naming a producer costs its acks.

A series that a limit refuses is never saved, so the roster guessed its interval, and each wrong guess left steps that were low and clean.
We stopped guessing: a refused sample is missing for the 5 minutes in which a selector would have seen it, unless that very series gets a stale marker or is taken first.
Five guesses had been added one bug at a time and four holes were still known; with none, 10,000 seeds and 2,500 fleets pass an oracle that no longer excuses those steps.

## The options

| option | what came of it |
| --- | --- |
| Guess the interval from the producer, the job, the metric, its namesakes and the batch (what we had) | It was clean before a slow series' second refusal, beside a quicker namesake, beyond 56 metrics, and above 5 minutes. Every table that overflowed named *less*. |
| List refused series in the catalog like any other, and drop their samples | Weighed on paper. It is exact, but a limit on series would no longer bound the catalog, every reader of the catalog would have to pass over them, and what overflows would still need a rule. |
| The lookback, with one absence for each episode, and a hash of each refused series to end it early | Built (`69c7717`). No step was low and clean, but 6 of 2,500 fleets withheld too much: a prober that was taken again stayed missing for as long as another job's series, since both were in one episode. |
| **The lookback, with the labels of each refused series** | Each series has its own span, as any other does. It takes up to 1,024 series a producer and 4 MiB a shard. Beyond that, refusals join an episode and last the whole 5 minutes, so an overflow names *more*. |

An OTLP export that leaves a refused series out does not end it. No marker is saved for such a series, so a selector would have gone on seeing it, and a resource with two readers would have let the quick one vouch for the slow one.

The price is that a refused series which stops without a marker is named, and counts against its groups, for 5 minutes and not for an interval and a half. A saved series that stops so is treated just the same.

## Which groups they count against

Series outside the catalog were known only by the labels that all of them share. If those did not settle the group, they were taken to feed what the producer's other series do, which was nothing once those had been forgotten.
They are now known by the values of each label, in up to 4 KiB. Long values are kept as hashes: without that, 18 of 300 fleets withheld a healthy `level{lane="b"}` because its padded namesakes might have had any lane.
Only a label with too many values falls back on the producer's other series, and if it has none, every result that fits the other labels is withheld.

While a producer is silent, no refusal shows what it would have sent. So a refusal lasts for as long as any other absence of the producer that begins during it. That is worked out when a catalog is published, and nothing is kept for it.
It covers a host that returns, one that retires, a dead collector beside a prober and a failing target, and it goes when a backlog fills the gap.

## A sample out of turn

An SDK exports once more as it shuts down. The shorter of two gaps was the interval, so the pod was named a few seconds later, and a series could be overdue while its pod still counted as live, and so not as replaced.
One short gap now leaves a steady interval as it is, and so does a second that brings the series back to its schedule. A median of three gaps was turned down, since it takes the outages of a flapping sender for its interval.

The first version passed every simulation and failed the [healthy fleet](../testing/produced.md) at 15 s, with 37 of 17,923 queries refused: a churning series is too young to have a steady interval. It now goes by the older series of its export.

## A named producer's newest sample

A certificate gives each named producer's newest saved sample as `through`. A timely sample of a live producer was acknowledged without waiting for the other servers, so one of them could name that producer for an old gap, and give an older sample.
Either the query or the ack has to wait. A barrier for queries that name a live producer would fall on most long graphs after any incident, and [readers are the job](../replication/leases.md). So the acks of a producer that has any absence now wait as a revision's do.
The simulation's oracle checks this: without the wait, 105 of its 300 default seeds fail.

## Mutants of the certificate

A throwaway program made 374 mutants of `internal/certificate` that compile, by changing each operator, condition, constant, assignment and result. Its tests killed 361, and two more tests killed two that mattered.
The other 11 change nothing that can occur, such as `<= ""` for `== ""`.
