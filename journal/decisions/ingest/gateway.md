# A gateway that keeps nothing

> Replaced in part by [two-libraries](two-libraries.md). Taking pushes while keeping nothing.

A gateway takes hundreds of pushes a second, and Prometheus's own code allocates thousands of objects just to decode one.
Ours reads a push in place, recognizes a list of labels that it has seen by its hash, and keeps nothing that could be lost.
A push of 225 series takes 52 µs and 6 allocations, against 333 µs and 3,385.

## The problem

The yardstick is 833 remote writes a second of 225 series each. Prometheus's generated code takes 333 µs and 3,385
allocations just to unmarshal one: 0.28 of a core, before a label has been checked.

## Recognising labels without reading them

The receiver walks the protobuf in place and hashes each series' label bytes as they are on the wire. If it has seen that
list from that producer, it knows the layout's digest, and that the labels are valid. The hash is seeded for each process,
so a sender cannot aim for a collision.

`go test ./internal/collector/receive -bench .`, from compressed body to encoded batch, one run on a busy machine:

| | time | allocations |
| --- | --- | --- |
| `prompb`, only unmarshalling | 333 µs | 3,385 |
| ours, labels seen before | 52 µs | 6 |
| ours, new labels | 394 µs | 2,747 |
| ours, seen before, 20 samples a series | 261 µs | 6 |

A list is remembered only if it has no bad series, and none that is spelled in two ways. We thought that a Prometheus server's lists would seldom
repeat, and that it would need a cache by series. That was wrong: see [pieces](#pieces).

The whole process is dearer than its decoder. With 5,000 hosts it used 0.3 to 0.5 of a core and about 100 MB, on a
machine with a load average over 100. We have not profiled the difference.

## Memory in a failover

An ack can rightly take 7 s, in which 5,800 pushes arrive. So a waiting push keeps only its compressed body and its
batches, and at most 8 are inflated at once. If a shard asks for a layout, the body is decoded again. Beyond 256 MiB the
answer is 429.

## The uplink

An idle uplink sends at once; a busy one leaves 10 ms between requests, or [up to 24](beat.md), and they fill up meanwhile.

A paused server accepts connections and says nothing, so a request also goes to the next server after 1 s. Doing that for
every slow request would double or triple the load of a cluster that is slow *because* of load. So a request is copied
only if its server has answered nobody for 1 s, or after 5 s in any case.

**That failed its first test.** With a fixed 15 ms between requests and 64 in flight, a server that takes 2 s gets 64
requests in a burst and none for a second. Its replies have the same hole, the hole looks like a pause, and copies went
out. The gap between requests now grows by 2 ms for each one in flight. A slow cluster gets fewer, larger requests at an
even pace, and `TestABusyServerIsNotHedged` passes unchanged.

A collector sticks to the server that last answered. After a rolling restart that would leave a fleet crowded on few
servers, so about every two minutes each goes back to its own, chosen at random.

## Refusals

A 400 says that the rest is saved, so it is given only when every batch has a verdict. Any doubt is a 503, even if the push
also had a bad series. OTLP deltas are refused: adding them up needs state, and then it would matter which gateway got a
push, and how often. Exemplars were dropped, and [are now kept](exemplars.md).

## Where the rest of the process goes

At the yardstick's 833 pushes a second, a quarter of a gateway's profile was decoding, a fifth Go's scheduler waking and parking threads, and
most of the rest `net/http` and its system calls. Reading the usual label without a general walk, and reusing the decoder that was used last, took the
benchmark's first row from 71 to 43 µs, and the process from 0.38 to 0.32 cores. Each is one run, on a machine with a load average of 50 to 70.
A later run, at a load average of 110, took 0.35. With `GOMAXPROCS=2` it took 0.31, which is too little to give up the other cores for.

## Pieces

A Prometheus deals each scrape over its queues, and fills a request with whichever targets come next. No request repeats, but 96 to 99% of the *pieces* do: one target's part of one request.
With 50 queues a piece has four or five samples, so what is done once for each piece counts as much as what is done for each sample.

`go test ./internal/collector/receive -bench Fleet` goes from compressed requests to verdicts, through the uplink and a stand-in for the server. The cells are ns of CPU for each sample, in three alternate runs
at a load average near 100, where inflating alone took 64 ns against 34 on a quiet core. The middle column is a cache with room for every piece, and nothing else.

| traffic | 0.3 | room for every piece | now | allocations for each scrape: before, now |
| --- | --- | --- | --- | --- |
| one whole scrape a request | 314, 361, 443 | 345, 491, 492 | 345, 339, 399 | 45, 37 |
| 16 queues | 3,148, 4,607, 4,445 | 395, 630, 565 | 407, 411, 408 | 91, 6 |
| 50 queues | 5,010, 7,200, 6,851 | 755, 910, 1,002 | 492, 502, 561 | 263, 8 |
| a pair, 16 queues | 3,606, 4,388, 3,896 | 477, 595, 517 | 390, 475, 433 | 91, 6 |
| every piece new | 3,471, 4,471, 3,835 | 3,358, 3,910, 4,863 | 2,488, 2,374, 2,476 | 3,116, 75 |
| native histograms | 4,737, 6,529, 5,380 | 1,718, 2,305, 1,995 | 1,837, 2,072, 2,122 | 2,206, 2,039 |
| version 2.0, 16 queues | 5,272, 7,167, 6,100 | 2,012, 2,361, 2,189 | 456, 475, 476 | 675, 8 |
| version 2.0, whole scrapes | 1,054, 1,387, 1,297 | 965, 1,143, 1,155 | 452, 522, 599 | 353, 49 |
| OTLP | 2,605, 3,574, 3,623 | 2,768, 3,224, 3,266 | 2,842, 3,105, 3,552 | 3,287, 3,252 |

The changes were timed together, but each has a row that the others hardly touch.

- **No garbage for each piece** (50 queues). A push's producers share one string, and its batches one buffer that is used again. The uplink reads a producer in place, and looks for a route once for each shard.
  The known lists are a flat table of 30 to 48 bytes each, where two generations of Go maps took about 100.
- **Version 2.0 hashes each symbol once,** and writes labels out only for a new piece. Its metadata came with every series, and was compressed into every batch. It is now part of the fingerprint,
  so it is sent when it changes, and otherwise every ten minutes. The same goes for OTLP, whose time is nearly all in Prometheus's translator and the unmarshaller.
- **A new piece's labels go from the wire to the series list** without becoming strings. Half of what is left is zstd.
- **A backlog has several scrapes of a piece in one request,** and those were never remembered, so each cost as much as a new piece just when cores were short. Repeats are now chained by their hashes, and the piece is looked up again. This was not timed.

Two small changes came after that table, and were timed by the fastest of some hundred short runs. Passing over a label by its first byte as well as its length gave 4%, since `__name__` is as long as `instance`.
A short way for a series with one sample, which is also filled in where it lies, gave 10% in three comparisons of four, and nothing in the fourth.

**A real process gained less.** With a twentieth of the judge's fleet and `--senders 1000`, which is 16 queues, decoding went from 610 to 530 ns a sample before those two, of which inflating was 130 and 90.
The whole gateway, with 268 queries a second, went from 0.126 to 0.115 cores. Each is one profile of 20 s on an overloaded machine.

That is still five or six times the cost of inflating, where a bare kernel takes twice. No part is over a fifth: walking the labels to find the producer, hashing them, copying samples, encoding numbers, and the quota's meter.
Guessing a piece from its first series would spare the walk, about an eighth, for a second table. It was not built.

## Held batches

A verdict that waits over 200 ms for other servers' leases is `held`, so that the rest of its request can be answered. In a collapse there were 23 to 57 of those for every 100 that were saved. The uplink then sent
**every** batch of that push again, which from a Prometheus is hundreds, and each went through the log again.

Now only the held batches are sent again, and the server remembers them by their hashes for 8 to 16 s, so it only waits for the release. A ticket in place of the batch would spare its bytes too. But that needs a new request, which relays must pass on,
and the batch is needed anyway if its server has gone.

## A budget for hedges

A cluster whose acks take 7 s got a copy of every request after 5 s. A plain budget would be empty just after an overload, which is when a server is likely to freeze.
So copies are limited to one request in twenty, with ten at once, and three cases are free: the server is silent while another answers, it does not answer a probe of `/-/ready`, or the copy is answered within a second.
Probes are sent only while the budget is empty, and half a second before a copy is due, so a frozen server is left as soon as before.
The price: with the budget spent, a server that calls itself ready but saves nothing is left only when it gives up, after 8 s.

## Backlogs that the cluster has caused

[Senders catch up a few at a time](../queries/incident.md), but any failed or slow push made the gateway forget who was behind. So the line was off after every outage. The reason was that those senders are not absent, and waiting would make them so.

| option | |
| --- | --- |
| keep the line, with its 40 turns that double every 30 s | Not built. At 50 ms a push that is 800 a second, and the whole fleet sends 6,700 when it is on time |
| **one more turn for each such push that is saved in 0.5 s, and one fewer for each that is not** | On a fake clock, 900 hosts catch up with a prompt cluster about as fast as with no line. A slow cluster keeps its 40 turns |

A sender that was on time until the trouble, and then waits in the line, is reported as [held up](../completeness/own-trouble.md), so answers wait for it as they did before. Turns no longer double while nothing is being saved.
None of this section or the two before has been timed in a real collapse.

## Less work for each sample

With the whole fleet behind it, a gateway took 0.68 cores before any query: 28% inflating, 27% walking and hashing series, 13% encoding batches and 5% the quota's meter. The aim was 150 ns a sample, and **it is missed: 230 to 290 in the benchmark, and 410 in a real gateway**.

The benchmark flattered us, since all its series had one shape and a processor learns every branch of that. Its hosts now have 13 families with labels of uneven lengths and random values: 184 bytes a sample, or 27 compressed.
The cells are ns of CPU for each sample, in three alternate runs of four scrapes, on four cores of a machine whose load fell from 87 to 24.

| traffic | 0.3 | before | now |
| --- | --- | --- | --- |
| one whole scrape a request | 432, 364, 360 | 472, 443, 346 | 282, 252, 279 |
| 16 queues | 4,895, 4,535, 4,147 | 475, 404, 326 | 289, 231, 238 |
| 50 queues | 8,685, 7,437, 7,243 | 662, 583, 443 | 434, 359, 406 |
| a pair | 6,059, 4,601, 5,938 | 452, 350, 336 | 261, 242, 240 |
| every piece new | 5,604, 4,277, 5,795 | 3,925, 3,314, 2,987 | 3,141, 2,800, 3,301 |
| native histograms | 7,440, 5,590, 7,193 | 1,992, 1,404, 1,431 | 1,462, 1,384, 1,393 |
| version 2.0, 16 queues | 7,982, 6,684, 8,287 | 509, 402, 403 | 377, 403, 366 |
| version 2.0, whole scrapes | 1,445, 1,295, 1,418 | 709, 510, 523 | 565, 567, 503 |
| OTLP | 4,371, 3,385, 3,548 | 4,180, 3,023, 3,116 | 349, 351, 447 |

Each change was also timed on top of the last, with 16 queues and beside the old code:

| change | old | new |
| --- | --- | --- |
| snappy by a table and copies of a fixed size | 456, 467, 460 | 422, 431, 440 |
| guessing producers, and not copying a piece's samples | 439, 424, 415 | 345, 316, 324 |
| numbers and times with fewer branches, in the same bytes | the same runs | 313, 295, 289 |

**Snappy.** A sample is nine elements, and both libraries take 96 to 105 ns for them at best, mostly in wrong guesses of the processor. Ours takes 61 to 66. We expected 30, but just hopping from each element to the next takes 44.
A buffer of a fixed size, in which masks replace the checks of bounds, took 52 to 58, which was not worth a limit of its own. Anything that our decoder does not know goes to the library, and the two are fuzzed equal.

**Guessing producers.** Walking labels took 83 ns a sample, only to find `instance`. A scrape's series share a timestamp, so now only the first and last of such a run are walked, and the piece's fingerprint proves the rest.
Two other ways were not built. A table from a piece's first series to its length takes a cache miss that nothing can overlap. Hashing a whole piece with its samples blanked fails when a value is zero, which protobuf leaves out.
A sender that mixes hosts under one timestamp is decoded twice, and then without guesses for 32 pushes.

**OTLP.** A resource is split into its shape and its samples, and a shape that has twice been translated to one list is not translated again. The translator still decides every name, and a shape is learned only if both ways gave the same samples.
A test sends two gateways the same odd and damaged exports, and compares every byte. These are still translated, at the old cost: JSON, a team's token, and a resource that has an exemplar, an exponential histogram, a counter under five minutes old,
or its points in another order each time. That last is likely from senders that walk a Go map. A cache by point would not mind any of that, but must keep every series' labels, about 1.3 GB for the fleet.

**No gain.** Using a native histogram's lists again took 1,929 to 2,051 ns against 2,021 to 2,130, and reading version 2.0's references without a branch 552 to 610 against 533 to 579. Neither was kept.

**In a real process.** One profile with the whole fleet, at a load of 60 to 100, has the gateway at 1.33 cores. Handling pushes is 0.62 of that, and the rest is nearly all for 4,000 queries a second.
Before, handling pushes was 0.59, but that run was behind and its rate is not known. The parts that did not change took 0.07 cores then and 0.12 now, so the gain is only inferred.

What is left is flat. Inflating is a quarter, hashing and encoding an eighth each, and nothing else over a fifteenth.

## Sending again only what has no verdict

A Prometheus's push has batches for every shard, and is acknowledged whole. When one shard was behind, the uplink sent the whole request to the next server and the one after, and then the sender sent the whole push again.
So the shards that were well applied it each time, and it got through only when all had room at once.

| option | |
| --- | --- |
| remember which batches of a refused push were saved, by the hash of its body | Not built. It would acknowledge by what was saved before the request began, perhaps before a restore, and the retry may go to another gateway |
| **the next server gets only the producers without a verdict, and the gateway tries the rest of a partly saved push for 10 s** | With eight mock shards that each refuse a quarter of the time, 5,000 batches were applied 5,000 times. Without the gateway's part it was 39,622 |

A producer's batches are always sent again together, since a `Gap` means nothing beside another reply's `Saved`. A push of which nothing was saved is still refused at once.
The price is that a push with a part that is never taken holds its memory for 10 s more, and that a sender with a shorter timeout sees that in place of a 503.

**A real outage showed no gain.** Three servers and a gateway shared one core, with 90,000 samples a second and no queries, and all servers were killed for 30 s. With and without the change, side by side and once each,
the senders had caught up about 57 s after the restart, with 640,000 and 644,000 batches saved. Nearly every refusal there was of a whole request, which was never applied.

## A Prometheus takes no turn

The whole fleet, from 44 senders of 16 queues, began 87 s behind and never caught up. After five minutes it had saved 0.4 of the live rate, 341 pushes stood in the gateway's line, and six of the receiving server's eight shards were idle.

A queue has one push under way, of 2,000 samples. For that fleet this is 0.94 s of them, so a queue gains only while its acks take less. The line was made for hosts, whose pushes have 6 s each. With 40 turns and acks of 0.5 s,
it lets through a tenth of what 704 queues produce, and takes two minutes to widen enough. So a push of several hosts now takes no turn. Its sender's queues bound it anyway.

The servers added to that. A shard's batches entered its log by how much each host had lately sent, which rises with every piece. In a backlog a scrape's pieces thus went into different records, each of which published the host again,
and hardly any push was whole before all were. Hosts now fall into classes, of up to 2 KiB and 64 KiB in ten seconds, and those of a class go in the order of arrival. Heavier ones still go by weight.

With a sixteenth of the fleet on two cores, the gateway frozen for 45 s and no line, senders had caught up about 45 s after the thaw in the order of arrival. By weight they still owed 17,500 of 21,000 scrapes after 60 s.
That is one pair of runs, side by side at a load of over 100. Leaving the line was not timed by itself. With both changes, and with less work in the roster for a late host, the whole fleet ran to its end for the first time:
10.8 cores, with acks of 67 ms at the median and 517 at p99. Its first pushes still get a 503, most likely because 704 at once are more than the 32 MiB that may wait for a decoder.

Not built: admitting a few whole senders at a time. On a cluster that is short of cores, that would bring some back to the cheap path while the rest wait, where now all stay behind together.
But a gateway would have to infer senders from their hosts, and cannot tell a cluster that is short of cores from one that pauses, which it would starve as before.

## The log and the collection of garbage

Neither was changed. With the whole fleet on three servers, writing the log and all traffic between servers take about 3.4% of them. On twelve servers with a sixteenth of it, writing and receiving took about 0.15 cores in all, which follows the rate of group commits and not of samples.
Collection was 14% of a server in an earlier profile of the whole fleet, with 6.8 GB live and 420 MB of garbage a second. By those figures another GiB of room would save about 0.3 cores, [which is still too dear](../storage/memory-bound.md#more-room-tried-again).
In the later one it was 17%, with 4.3 GB live and about 7 GiB resident at the peak. Cores and memory are both short there, so the cure is less garbage and not another pace.
