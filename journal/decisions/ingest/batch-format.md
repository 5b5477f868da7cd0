# The format of a batch

> Current. What a producer sends, with its labels only once.

A host's labels take five times the bytes of its samples and hardly ever change, yet every batch would be written and decoded with them.
A producer sends its labels once, and after that only a 16-byte digest of them.
A batch of 225 series then takes 3.4 µs to decode, and not 39.

*Since this was written, only [a shard's three holders](../replication/mirrors.md) decode its batches, and not every server.*

## The problem

Every sample is in a batch that is sent once, written to three logs, and decoded by every server. A host's 225 label sets
take 19,050 bytes, and they hardly ever change. Its samples, as plain pairs of time and value, take 3,600.

## What we did

- **Labels are sent once.** After that a 16-byte digest stands for them, until the shard says that it has forgotten it.
  Decoding checks a digest against its layout, so that a sender's bug cannot file samples under other series.
- **Series that share their times write them once**, which for a scrape is once in all.
- **A value is a short decimal if one gives back exactly its bits**, and else its 8 bytes. Within a series it is a
  difference. The encoder checks by doing the decoder's division, so -0, NaNs and stale markers need no cases of their own.
- **Only layouts, metadata and partials go through zstd.** The usual push meets no compressor.

`go test ./internal/batch -bench .`, one run on a busy machine. Four in five series are whole counters up to a million;
the rest are gauges with three decimals.

| 225 series | bytes | encode | decode |
| --- | --- | --- | --- |
| one sample each, by digest | 871 | 3.6 µs | 3.4 µs |
| the same with its layout | 1,320 | 25 µs | 39 µs |
| 20 samples each, by digest | 9,745 | 42 µs | 55 µs |

We expected the digest to be about size. But these labels compress to 449 bytes, so it saves only a third of the batch.
What it saves is time: a tenth of the decoding, and that is before the shard has parsed the labels and looked up each
series. The benchmark's labels are very regular, and real ones will compress less well.

Not tried: XOR coding as in the TSDB, or differences from the previous batch. The first needs several samples of a
series, and a batch mostly has one. The second would make a batch unreadable on its own, in a log that is trimmed and a
spool that drops things. Values with full mantissas cost 9 bytes here, one more than plain.

## Bounds

Every length is checked against the bytes that are left, and a block may inflate to 8 MiB. A larger one is written
uncompressed, so that its batch is too large and its sender splits it: the encoder never writes a small batch that the
decoder would refuse. 344,000 fuzzed inputs found nothing.

## What went wrong

The compressor was first set up lazily, to keep idle processes small. It makes a channel on first use, and a channel made
in one `synctest` bubble is fatal in the next. That showed only under `-count=5`. It is now set up at start.
