# Seals, epochs and the spool

> Current. Seals, epochs and the spool.

A collector promises that it has sent everything up to a time, and must keep that promise through outages, restarts and a damaged disk.
We gave all such troubles one cure: the collector starts a new numbered epoch, and sends again the plain samples that it has on disk.
No number decided it, and the price is that the servers compute that host's partials for one window, which is 5 minutes for `rate(x[5m])`.

*Since this was written, the TSDB has given way to [a raw store of our own](../storage/raw-store.md).*

## The problem

A seal promises that nothing more will come up to a time. A collector has to keep that promise through outages, restarts,
a damaged or full disk, slow targets, and a twin that was given the same name.

## One way to recover

The spool could hold finished batches, with their sequence numbers and partials, and carry on where it left off. Then a
lost tail reuses a number, and a dropped segment is a gap for good. So it holds plain samples only, and every trouble has
the same cure: abandon the epoch, move what is waiting to the spool, open a new epoch, resend, and then seal again with
what was lost. Nothing in the spool has been acknowledged, so it is not synced.

The price is that the shard repairs a producer's partials until their windows lie within the new epoch: five minutes for
`rate(x[5m])`. Paying that for a whole fleet after a 20 s outage would load the cluster just as it comes back. So batches
also wait in memory for up to two minutes, and the spool has only copies; if the cluster is back by then, the epoch goes on.
*That is now [twenty minutes](recovery.md).*

A crash loses what was scraped since the last cut, and a batch whose verdict was not yet overdue: up to about 10 s. That
time is not reported as lost, since nothing records it. Losses are kept as one span, which may cover saved samples too.

## Slow targets

Prometheus stamps a scrape with its start, and asks for its appender just before it contacts the target. So the appender's
life holds the seal, of just the producers that the target fed last time. A cut waits up to 1 s for such a scrape, then
goes with the seal held back, and another follows the moment that the scrape ends. A target that hangs for the default
timeout of 10 s can still make its producer absent for a moment; a shorter timeout avoids that. The stale markers of a
removed target come late by Prometheus's design, and are revisions.

## Twins

Two collectors for one producer fence each other in turn. The loser keeps saving its samples and waits, from about 30 s
and doubling to about 10 minutes. The first wait is short because a collector can also be fenced by its own delayed Open,
which a paused server delivers late.

## Starting without the cluster

Samples are divided by the producer label, which only the cluster knows. A collector remembers it. At its very first
start with the cluster away it assumes `instance`, and sends nothing until that is confirmed. If it was wrong, what it has
spooled is dropped, with an error in the log.

## How it was checked

The tests run streams against a real shard and TSDB on a fake clock. A seeded one mixes lost requests, lost replies,
restarts, slow scrapes and a tiny spool, and checks that each seal came after every sample under it, or a report of its
loss. About 2,700 seeds passed.

All of them passed at the first attempt, which proved little: of ten bugs that we then put in by hand, **six survived**,
among them keeping an old epoch's samples for partials, and signing off with a loss unreported. Each now fails a test.
One of those computes every partial again from its epoch's samples alone.

## Cost

One simulated host with its exporter in the same process, 44 series every 5 s and 39 slices, over six minutes: 0.28% of a
core, 10.9 MB of private memory, and 1.5 kB in a batch. The shard took the partials with no repair. A host with many more
series has not been measured.
