# The canary checks what was really sent

> Current. Checking what a running server really sent.

The certificate's checks show that the right partials were merged, but not that each of them is right.
So each server keeps taking an answer that it has really sent, computes some of its steps again from raw samples, and pages if they differ.
That takes at most 0.5% of a server's time, and a collector that sent a wrong partial was paged within 4 s.

**The problem.** The seven checks prove that the right partials were merged, not that each is right. A collector's bug, or ours in the kept
points, would pass them all. A double-counted sum once did ([bugs.md](../../bugs/fixed/before-0.4/bugs.md)).

**Choices.** The alternatives were turned down on paper.

- *Sample answers, not queries.* Asking planned queries afresh would miss the kept points, and would weigh an idle query like a hot one.
  The engine shows each answer to the canary, which costs one atomic load unless it wants one.
- *Eight steps, not the range.* An hour of a fleet-wide panel is seconds of raw samples. Half of the time it takes the newest steps.
- *Rest by the work done, not a share of answers.* A fleet-wide answer costs far more to check than one host's. Resting 200 times as long bounds it to 0.5% of the time,
  even if it used every core. It takes only an idle slot here; on other servers its reads queue with first-time queries.
- *The finding goes into the alerts' stream.* A rule over its counter would need someone to scrape the servers, and could not carry the query and cut.

**It fires.** A collector whose partials say 666 for samples of 1 is paged through a real Alertmanager within 4 s of the cluster's start, and the
page's cut gives both numbers again.

**It must not cry wolf**, so it is fuzzed on hostile fleets, with late samples between the answer and its check. That found four things. We first
excused two of them, but each was a real difference between the sources ([bugs.md](../../bugs/fixed/before-0.4/bugs.md)):

| difference | why | now |
| --- | --- | --- |
| `stddev` of timestamps, by 4e-9 | summaries round once, and Prometheus's running variance at every series | the exact path rounds once too |
| `-Inf` for `+Inf`, in one of about 135 seeds of 300 queries | a division by the `min` of 0 and -0, of which Prometheus takes the first | -0 is the lesser on both |
| other series from `limitk`, once the grammar had it | it takes the first that it meets | its operand is put in order |
| a negative `rate` of a native histogram at the cut | a hidden late sample's hint passed a stale marker | the mask takes it back |

A tolerance would have hidden the first, and no tolerance covers the second. With variances checked and `limitk` generated, 156 of 400 seeds paged before
these fixes. After them none of 1,200 further seeds did, with every step checked.

**Cost.** With 20,000 rules on three servers, it made 9 to 12 checks in 45 s, in 0.03 s or less in all. Rules answer in bursts, and it takes one
of each. In a flood of exact queries it got no slot and checked nothing, which only `outcome="skipped"` shows. Not measured: under dashboards, or at 40,000 hosts.
