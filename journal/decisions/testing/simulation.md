# A simulation of the core, and what it found

> Current. The core in one goroutine, and what that found.

Tests on real processes meet a rare order of events once, and cannot repeat it.
So we run the core of the collectors and the servers in one goroutine, where a seed decides every delay and failure.
The first 10,000 seeds found 7 bugs, and take 193 s on five cores.

*Since this was written, the TSDB has given way to [a raw store of our own](../storage/raw-store.md).*

Tests on real processes meet a rare interleaving once, and cannot repeat it. `tools/sim` runs the collector's sequencer and
spool, the shards, the lease rule and the query engine in one goroutine, and a seed decides everything else.

## What is real, and what is not

The collector's stream mixed its decisions with a goroutine, `time.Now` and global randomness. `synctest` would fake the
time but not the scheduling, so a seed would not replay. The decisions moved into `stream.Sequencer`, and the stream's own tests
passed unchanged.

The log, the network and the store's loop (tick, read, hold acks, checkpoint) are models. So nothing here tests JetStream, the
store's goroutines, the gateway or the control stream. One seed in 16, and every script, keeps one server's samples in the real TSDB.
The others use memory in which a second value replaces the first, so that a missed duplicate shows.

A seed has 4 to 7 hosts, 1 or 2 shards, 2 or 3 servers, 5 panels out of 21 expressions, and about a third of the kinds of fault.
It mostly lasts five or six minutes. To reach the roster's horizon, a third of the seeds have short limits, and one fault
suspends every machine for up to a day.

Not simulated: summaries over budget, rank and distinct sketches, learning, an operator's retirement, and queries that run
during a write. `TestQueriesDuringAdmitPublishAndBackfill` has the last, under the race detector.

## The oracle

`tools/sim/oracle` sees batches, verdicts and acks, and computes values with Prometheus's stock engine. It does not copy the
roster's timers, which would copy their bugs. It knows what *must* and what *must not* happen, with a few seconds in between where
either is allowed. It is also told of each sample when a host takes it, which is how it knows that a watermark is a lie.

Some failures were the checks' own, and their author made nine checks allow more. Someone who wrote neither the checks nor the
code then read each against the promises. Six excused more than their reason called for, and were tightened.
Where a check has to allow what the promise's words do not, [guarantees.md](../../../docs/guarantees.md) now says so under "Not promised".

| the check demanded | was that wrong? | is the new one as strict as the promise? |
| --- | --- | --- |
| `stddev` equal to the last bit on both paths | Only sums are promised correctly rounded, and Prometheus's variance depends on the order of series. But the certificate says `bound: 0`, so by the letter it was right. | It allowed 1e-12 between any two answers. **Now** only between the two sources, which found a bug (seed 4256). Since then the exact path rounds once too, and the allowance is gone. |
| an instant at most 15 s behind the watermark | Yes: only `max_staleness` is promised, and an unplanned instant may be served by another panel's grid. | It allowed a minute always. **Now** the coarsest step that is in the plan. |
| summaries for every planned instant | Yes: with `max_staleness=20s` their newest step can be too old, and a failed check means exact data. | It believed any instant that said `fresh` had failed. **Now** the newest step must really be too old. |
| a pusher's whole interval again after an outage | Yes: the timer stops, and the interval is no part of it. | It owed nothing to a pusher whose turn fell in an outage. **Now** the timer starts at its turn, and runs only while the log works. |
| a rhythm from gaps of over 5 m | Not by the promise, which sets no limit to a "usual interval". The limit errs towards naming a producer, and such series outlast the lookback anyway. | Yes, up to 5 m. Listed as not promised. |
| waiting for a pushed series whose last sample was overdue | Yes: the promise waits until a series is overdue, and what comes under a seal is a revision. | It excused any late sample. **Now** only one that the producer's other samples had overtaken. |
| completeness of a cut-off collector's host that someone else pushes for | Only once every live series is pushed. Until then the cluster can tell that a collector is missing. | Any push excused it. **Now** only one that leaves no live series last scraped. Listed as not promised. |
| delivery of a stale marker for a series that the collector has not lately scraped | Yes: it was never acknowledged, and a restarted Prometheus writes none either. | Yes: a marker that ends a series of the previous scrape is still owed. |
| naming a gap older than the roster's horizon | The promise names nobody after 24 h, though it says so only of silent producers. | Yes, within the horizon. Listed as not promised. |

## Results

The first 100 seeds found two bugs, 2,000 another, and 10,000 four more, in 9 of the 12 seeds that failed. The
fuzzer of batches found the worst. All are in [bugs.md](../../bugs/fixed/before-0.4/bugs.md).

After the fixes, 10,000 seeds passed in 193 s on five cores; the usual 300 take 7 s. They checked 739,551 answers and asked 324,241
cuts again. On the way, 2.5 million partials were accepted and 1.3 million rejected, with 580,428 revisions, 73,203 rebuilds,
15,327 restores and 16,877 leases waited out. A run fails if any such count is zero.

With the tightened checks, one of those seeds failed, and showed the bug in `stddev`. [final-check.md](../../checks/final-check.md) has the run since.

## It can fail

Each bug was put in alone, and met 150 seeds and the scripts.

| seeded bug | seeds that failed | scripts |
| --- | --- | --- |
| a replayed sequence number is applied | 41 | 1 |
| pushes are not looked up for duplicates | 95 | 1 |
| a revision is acknowledged at once | 10 | 1 |
| every partial is trusted | 82 | 2 |
| a dead host is not repaired | 139 | 3 |
| kept points ignore revisions | 83 | 2 |
| late samples are not masked | 40 | 1 |
| a maximum is not rebuilt | 23 | 1 |
| timers run through an outage | 25 | 1 |
| the checkpoint omits a field | 3 | 0 |
| half a scrape seals | 8 | 1 |
| lost spans are not reported | 7 | 2 |
| steps under backfill are not revised | 28 | 0 |
| a group may not lack one producer | 127 | 0 |
| an old cut reads the newest catalog | 12 | 1 |
| forgotten series do not hold the watermark | 0 | 1 |

Two rows were weak at first. A replayed sequence number failed 1 seed, and then none, because samples are also deduplicated one by
one; the oracle now checks the sequence in each verdict. No seed cut a small spool off for long enough to lose anything, until a
fault did just that.

## Left open

A gap withholds only the steps that fall inside it. A later step whose window overlaps the gap is shown even at
`min_coverage=1`, with the producer named: see 2:45 in `full_spool.txt`.

## Restores

`TestRestores` runs the same worlds, and takes them back to a backup every minute or two, while producers, delayed requests and clients with cuts carry on. The oracle is rewound with them. It demands that
a producer be named wherever a lost sample of a series that the backup knew would have counted, and that old cuts be refused. That found two [bugs](../../bugs/fixed/before-0.4/bugs.md) in its first 1,500 seeds.
It forgives a collector's being called absent in the minute after a restore, which happens when what it sends again is all that the shard has of it.
