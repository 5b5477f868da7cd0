# The completeness rule

> Current. Up to when an answer is complete, when some producer is always late.

An answer must say up to when it is complete, and among thousands of hosts one is always late.
An answer ends at the newest step that is complete, and a host that is 10 s overdue is named and no longer waited for.
In a simulation of 40,000 hosts, 94% of queries could not be answered without that last rule, and none with it.

**Problem.** An answer must say up to when it is complete, and among thousands of producers someone is always late.

## Which rule (simulated before there was code, with 60 s of allowed staleness)

| rule | queries that fall back: heavy stalls, 5,000 producers | at 40,000 | watermark age, p99 |
| --- | --- | --- | --- |
| the newest step must be complete | 85% | 99.9% | |
| step back to the newest complete step | 63% | 94% | 59 s |
| that, and absent after 5 / 10 / 20 s | 0 | 0 | 19.5 / 24.5 / 34.5 s |

Falling back cures nothing, as the raw store lacks the same samples. We took the last rule with 10 s. At 5 s,
2.4 times as many live producers are declared absent. Measured here at one eighth of the fleet (the baseline run):
watermark age 0.6 s at the median and 20 s at p99; 30% of answers named someone absent, and 3% withheld a group.

The median is far under the simulation's 13.5 s for two reasons. A range query reports the producers' true seal,
not the last step under it. And a pusher is sealed ahead, as follows.

## Sealing a pusher

Remote write has no end-of-scrape marker, and splits a scrape over requests. Each series keeps its last two gaps,
and the producer is sealed to just short of the earliest sample that is still due (a tenth of the interval, at most
1 s). The shorter gap counts: with the latest alone, one missed scrape would seal the time of the next.

Sealing ahead also spreads the work. A step is evaluated when the last scrape before it arrives, so over one scrape
interval rather than at the step's instant.

A series that stops without a stale marker would hold its producer back for ever. It *lapses* once it is overdue
and the producer has sent something newer. A dead host has sent nothing newer, so its series never lapse, and it is
absent instead. What remains: if half of a sender's queues stall for over 10 s, the other half is certified.
That proved to be a wrong answer in ordinary fleets, and series no longer lapse: see [streams.md](streams.md).

## Coverage from labels, not values

The first idea was to keep absent producers' partials apart, and count who fed each group. It fails twice. A host
that is under an alert's threshold feeds no row, yet could. And the exact path would need a second implementation.
`coverage` instead maps each absent producer's *series* through the expression to group labels, and removes those
points from the finished answer. So kept points do not depend on `min_coverage`, and both sources share the code.

Counting the complete producers of a group stops as soon as there are enough, which with one absentee is the first.
Where a label's fate is unknown (`label_join`, one side of a join), less is known of the group and more is withheld.

**Down is judged at the step, not at the cut.** A host that died 20 minutes ago no longer counts against coverage
now, but still does at the steps just after its death. Otherwise a dark depot's fading `rate` would be withheld
for 15 minutes and then appear in the graph as a fall in traffic.

**Queries that read ahead** (a negative offset, `smoothed`) see no sample after the watermark, and carry a
warning. Refusing them would make such a panel fail at every refresh.
