# A gateway that keeps nothing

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

A list is remembered only if it maps one to one onto its layout: no bad series, and none repeated. **The weak spot** is a
Prometheus server as sender. It deals series over its queues and cuts requests by size, so its lists should seldom repeat,
and it pays the third row. A cache by series would suit it, at the price of memory for each series.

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
