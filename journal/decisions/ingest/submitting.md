# From a gateway's request to its acks

> Current. Acks that waited for a tick, the garbage of lining batches up, and how fast a backlog drains.

**The problem.** A sender's queue has one push in flight, so a backlog drains at 0.94 s divided by the mean ack. Earlier work had looked only at the gateway and at [applying](applying.md).
Unless it says otherwise, each figure is from one run on shared cores.

## Acks that waited for a tick

On `platform.yaml` with six servers, some senders fell ever further behind while 22 cores were idle. The median ack took 50 ms, and the p99 1,500. Three servers never did that.

The first guess was the large targets' labels, but [sending none](sublists.md) left the senders as far behind. The cause was in the mirrors. A certificate gives the newest sample of a producer that it names, so that producer's acks wait for every server.
But a mirror reported its position at once only after a *revision*, and otherwise with its tick. A sender that had once been late was slow, so it was named, so each push took a second, and a push has less than a second of samples.

A delta now says whether any ack waits for it. `BenchmarkAckOfANamedProducer` went from 1,010 ms to 20, which is the spacing of records. Reporting every position would need no flag, but costs each mirror ten messages a second to each owner for nothing.
On six servers with one such sender, two stalls of 12 s were each made up within the next 10 s.

## Garbage

The server that a gateway sends to made 10.4 GB of garbage in 65 s at half the fleet, and the other two 4.2 each. No benchmark had covered that path.

| what | before | now |
| --- | --- | --- |
| a list of the verdicts that wait for other servers, which is nearly all | 1.35 GB | one wait for each record |
| a record's body, sized by the queue's own overhead | 0.80 | used again |
| the batches in line | 0.71, with the verdicts | used again |
| decisions, and a second copy of the verdicts | 1.01 | sized once; none |

Lining a batch up also moved up to 512 others, since the queue kept its first at the end, and took the roster's lock to count the producer's series. Now only a large producer is looked up.
Together, `submit` went from 197 ns a sample at half the fleet to 33 at a quarter. The changes were not timed apart; in the old profile the queue was 23% and the look-up 30%.

## A backlog

`backlog.yaml` at a quarter, on three servers with 13 cores and under queries, saved its 400,000 scrapes in about 55 s. That is five times the live rate, with acks of 137 ms at the median.
Applying took about 540 ns a sample then, and 210 in the calm before. **So a late sample still costs over twice as much.** Its pieces cannot be [gathered](pieces.md), since an answer must have each once it is acknowledged.

| option | why not |
| --- | --- |
| Hold a queue's ack until the others have brought the rest of its scrapes | The requests of 16 queues end at 16 places, so they would take turns. |
| Store the samples at once, and gather only for the lane | The lane is a third of the cost. |
| Sort a record by producer | Queues drift up to five requests apart, so few pieces of a scrape meet in one. |

| change | what it was for | gain by itself |
| --- | --- | --- |
| A review judges a regular series that is late by its times alone | Reviews were 23% of applying on a bad day | With the next, `BenchmarkFleet/uneven` went from 661 to 602 ns, `drain` from 320 to 314 and `pieces` from 158 to 148 |
| Bundles are found in a flat table, and asked for ahead | Maps were 4% | |
| Queues that are scrapes apart share rows in the head | Looking for a row's companions was 6% | 11.1 to 9.1 bytes a float. Without moving a late row back it was 28 |
| Pieces beyond their quota also go in the order of arrival | Each push waited for its heaviest host | not timed |
| A full list of revisions is merged by producer | By its rate, a drain filled it in 3 s, and then nothing that was cached held for anybody | not timed |
| Absentees and undos are made before the roster's lock is taken | A tenth of applying was under that lock while the fleet caught up | not timed |
| A burst brings the checkpoint forward | A restart replayed a loaded history for 25 s | not timed |
| A host that goes dark builds no labels | It was 2.3 s of 11 in applying while 40% of a fleet went dark | not timed |

The run above had only the first two.

**Six servers did worse:** 1.8 times the live rate, on 5.5 of 13 cores, in a run that others disturbed and that was cut short. Searches of the change log held its lock for 8.3 s of the profile, and each late piece needed that lock.
A record now takes it once, and a search gives way every 32 pages or producers. The next run drained at 2.7 times, on 7.3 cores, with acks of 380 ms at the median. **That still misses 3,** and about 90% of dashboards were refused meanwhile.
It had others' changes too, so the lock's share of the gain is not known.

Two-byte tags for lists, with a loop of its own for one sample, gave 2% at most (159, 151 and 152 ns against 155, 151 and 148), and were dropped.

## Huge pages

Only 8 to 20% of a large server's heap was in huge pages, since a page was joined only if all of it was resident. Forcing them took `BenchmarkFleet` from 200 to 173 ns in calm, and from 497 to 442 in a drain.
A page may now be a third empty, unless the heap has been near its bound. That reached 90% within 40 s, and fell to 4% at each `debug.FreeOSMemory`, which is therefore kept for when much is free.
