# Paging on part of a group

> Replaced in part by [two-readings](two-readings.md). Paging on part of a group, and knowing a deploy from an outage.

The analysis of rules that this entry describes has been replaced by [two readings](two-readings.md).

A group that lacked over a tenth of its producers could not page for 15 minutes, whatever the rest of them showed, and every rolling deploy made such a group.
We now pair old pods with the new ones that replace them, and let a rule decide whatever the missing producers cannot explain.
The true page after a bad deploy, which came 14 minutes after Prometheus's, now comes within one evaluation interval of it ([the table](../../../tools/alerts/README.md#incidents)).

Only the options that were chosen were built. The others were turned down on paper.

## Who has been replaced

A newcomer stands for one absentee, if it is of the same kind, started no more than 2 minutes before the absentee's last sample, and is of a later generation.

- *Counting heads*, so that a group is whole if it has as many producers as before, lets one service's autoscaling excuse another's dark depot in any sum over both.
- *Time alone* fails just after a fleet starts, when everybody is a newcomer. So a successor must have started nearer to the old pod's end than to its beginning.
- *Learning the kind from the labels* was the first plan: ignore a label whose values differ from pod to pod. But a pod that moves to another `node` looks exactly like
  growth in another `depot`. So there is a list of the labels that a deploy may change. One that it lacks keeps the old pod missing, as before.
- *Pairing within each group* was the obvious reading, and fails on the commonest rule. A new pod has no `code="500"` series until its first error, so it is in no group of an
  error ratio's numerator. Pairing is done over all that a query selects, and for rules over the whole fleet, at most once a second.
- Pods that signed off use up their successors too. Otherwise an orderly deploy would excuse an outage in the next two minutes.
  At first only the newcomers of the last two minutes were there to be taken, so in a longer deploy the early pods took those of the last. That withheld 17 of a [healthy fleet](../testing/produced.md)'s 18,190 answers without cause. Pods that signed off in the last 30 minutes now find their own.

It cannot tell a deploy from the same service growing just as part of it goes dark. Those hosts are then named, but not held against coverage.
A new pod that reuses the address of one seen in the last day is not known to be new. And a graph of errors alone still has its hole, until a new pod has had one.

## What the missing cannot explain

Each part of the expression gets a bias: its value may be too low, too high, both or neither. A comparison turns that into trust in its being true, and in its being false.

- *Evaluating with bounds*, by filling in each missing series with 0 and with infinity, needs the exact path for every rule during an incident, and makes every ratio undecidable.
- *A list of rule shapes* misses `1 - ok / all`, `errors > 0.1 * all` and whatever comes through a recording rule.
- *Always evaluating over those present* pages "traffic dropped" for every dark depot.

The first version of the analysis took a sum to be too low and nothing else. But a dead host's gauge stays in the sum for 5 minutes, while its load has moved to the others, so the sum can be too high.
Such a result is now confirmed by a second query that leaves the absentees out. It is asked only if the first is true, so an incident sends few rules to the exact path.
The price is that a mean which is diluted by dead hosts' last values pages no sooner than in Prometheus.

`TestWhatIsSureIsFinal` makes up expressions, and checks each outcome that was called sure once the missing samples have come. All 14,951 held on 100 seeds.
It caught three of four mistakes that were seeded by hand; the fourth, about minima, is caught by the table beside it. It leaves out `rate`, whose extrapolation can overshoot.

An estimate waits until the producers have been missing for 45 s. With one scrape interval before they are missed, one step, and 30 s of `group_wait`, that is the most that fits into 2 minutes.

**Resolving is not the mirror of firing.** An alert that was firing when its hosts went dark must not resolve, since they may be the failing ones. But one that was raised on
those present has to end on them too. Otherwise its false steps would only pause its `for`, and a value that flickers would page where Prometheus does not.

**`VouchRulesUnknown` was itself a false page** after every scale-down, as we saw when writing the table. It now pages only if a page is being held back, and is a ticket otherwise.

## `up == 0`

Rules get zeros laid over the saved samples of `up`. Rewriting `up` to `up or ...` would not have reached `avg_over_time(up[5m])`, and saving the zeros would put invented samples
in queries and refuse the real ones when a spool arrives. The zeros start 30 s late, so that a short delay or a deploy pages nobody.
Such a rule reads raw samples for as long as one of its targets is silent, which in a large fleet is always. One step of `up == 0` with ten hosts dead then takes 5 ms for 1,000 hosts and
320 ms for 40,000, against 2 ms for a sum from summaries (`BenchmarkRoster`, one run on a busy machine). That is 2% of a core. Reading only the silent hosts would end it, for rules that merge nothing.

## Late producers

A rule that would wait for nobody is asked again with 5 minutes more staleness, and keeps that answer if it then waits for somebody. So rule files need no change.
The bound goes into the log, since every server must know that such a rule is not stalled.

The first version asked with the usual bound at every step. But late producers have completed a step that is old enough, so the rule dropped its bound each time, and its pages did not declare it.
It now asks about the present to see whether they are still late.
