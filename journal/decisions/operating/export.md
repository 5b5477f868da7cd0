# A way out: streamed remote read, and an export that is its client

> Current. Remote read streams in pages that matchers bound, and `vouch export` writes its chunks into Prometheus's blocks.

Only Vouch reads its backups, and a remote read was held whole. An operator who tried to leave was refused 100 days of six series at `--memory 768MiB`.

## The stream

Prometheus's client needs series in order, each in one frame, and takes a clean end for success.
But a sorted select holds the labels of all its series, and another server's shard sends all its samples at once, up to 128 MiB.

| way | |
| --- | --- |
| a sorted select, read lazily | Not built. It holds every label, a querier and a slot while the client reads, and fails on any cluster of over three servers once a shard's part is large |
| pieces of time, merged by the exporter | Not built. It bounds samples and not labels, does nothing for other clients, and writes each day twice |
| "the next N series after this one" between servers | Not built. Each page would select and sort the whole shard again |
| **pages that matchers bound** | The order is by the first label, then the second, so a range of it is a few matchers. No store and no protocol changed |

Package `paging` guesses a page's size from the shards that are here, learns the bytes of a sample as it goes, and divides a page that turns out too large.
Each page waits for a slot of its own and gives it back before the client reads. A team pays for the samples that were really read, and a stream that has begun waits for an overdrawn team.

- **Pages by metric alone would be out of order,** since `Zone` sorts before `__name__`.
- **Lists of labels are not as of the cut.** A deletion can take a value off a list, so that no page asks for it and no guard notices. A stream that has listed anything therefore ends by asking the rosters, through the log.
- **The first design paged beneath the recording rules.** Their view gathers all saved series before it gives one, so the pages are above it. The view itself is still of the whole range, within one query's budget.
- **At first each step asked the team's rate anew.** The look-up before the first page overdrew a small one, so that page was refused at every try. The first page now comes on the request's own admission.
- **Over HTTP/1.0 a broken connection is a clean end,** and nginx speaks that to its upstreams by default. Such a request is not streamed.
- **A read by a replica label is not streamed.** Its series lose labels, and so their order.
- Prometheus's `storage/remote` would have linked some 60 more packages for 30 lines of framing. The tests read with it.

## The export

Chunks go to their files as they come, with no decoding. Series wait in a file for the index, which must begin with all symbols. `tsdb.BlockWriter` lost, since it holds a block in memory.

A stream that breaks is taken up `after` its last series, at the same cut, on whichever server answers. If the cut has ended early, the block is begun again, twice at most.
A block that takes longer than a cut lasts goes on at the next, and lists both. Each series is at one cut.

The gaps have a route of their own. The certificate's header has room for 3,000 bytes and no times. It is also that of a window at the range's end, which does not name a producer that had ended or retired by then.
A failed scrape is a gap like any other, so a large fleet will mostly need `--allow-gaps`.

With no `--until`, an export ends at its own start and waits a few seconds for the watermark. Ending at the watermark would have left out samples that had been acknowledged.

## Figures

`go test ./tools/e2e -run '^$' -bench Export -benchtime 3x`, once. It imports counters into one server, exports them three times to a folder in memory, and compares every sample.
Server, exporter and benchmark shared two virtual cores of a busy Xeon. Memory is resident, and was looked at every 10 ms. In the first two rows each series has a label value of its own.

| series | samples of each | seconds | million samples a second | exporter, MiB | server before and at most, MiB |
| --- | --- | --- | --- | --- | --- |
| 50,000 | 11 | 0.94, 0.82, 0.94 | 0.6 to 0.7 | 101 | 158, 201 |
| 1,000,000 | 11 | 24.3, 22.2, 36.9 | 0.3 to 0.5 | 365 | 739, 965 |
| 10 | 100,001 | 0.47, 0.47, 0.45 | 2.1 to 2.2 | 73 | 171, 171 |
| 100 | 600,001 | 10.9, 11.4, 12.2 | 4.9 to 5.5 | 103 | 263, 405 |
| 9,000 | 5,760 | 10.2, 9.3, 8.9 | 5.1 to 5.8 | 106 | 269, 360 |

The aim was 5 million samples a second in 512 MiB. Long series just reach it. **Short ones miss it tenfold,** since a series costs about 20 µs whatever it has, and some 1.5 million distinct values would pass the memory.
A later run of half the last row, under the profiler, gave 4.4 million. There the server's one goroutine was the limit, and 57% of its time was in Prometheus's chunk encoder. Nothing was tuned.

## Left open

- An interrupted block is begun again. For a large fleet, `--block-length` bounds that.
- The exporter holds each distinct label value of a block, as the index's writer does too. A server holds those of one label while it divides by that.
- If most of a selection is one producer on a shard that is elsewhere, the guess is too low, and each page that fails has been read in vain.
- Streams are not compressed, and one export reads one page at a time from one server.
- To export a backup, restore it first.
