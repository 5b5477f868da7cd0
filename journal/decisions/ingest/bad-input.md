# Bad input: a limit on inflated bytes is not a limit on memory

> Current. The worst input that fits each limit.

A request can be small, and within every limit on its size, and still take gigabytes to decode.
We wrote the worst input for each limit by hand, and now count what a request holds before we unpack it.
The worst of them, a push of 1.4 MiB, went from 3,269 MiB of memory to 30.

*Since this was written, only [a shard's three holders](../replication/mirrors.md) decode its batches, and not every server.*

Every decoder already capped what a body inflates to, and the fuzzers that existed had found nothing. But a fuzzer's inputs are small, so
we wrote by hand the worst input that fits each cap, and measured all that decoding it allocates, garbage and stack included.

| input | on the wire | before | after |
| --- | --- | --- | --- |
| remote write: a histogram of 15 million empty spans | 1,464 KiB | 3,269 MiB | 30 MiB |
| remote write: 1,000 histograms of 30,000 buckets | 1,465 KiB | 499 MiB | 92 MiB |
| OTLP: 4 million empty points | 7 KiB | 1,121 MiB | 16 MiB |
| OTLP: 4 million empty resources | 7 KiB | 913 MiB, and 200 | 16 MiB |
| OTLP JSON: values nested 290,000 deep | 18 KiB | 338 MiB, and 200 | 16 MiB |
| OTLP: a 900 kB name on every point | under 1 KiB | 435 MiB | 282 MiB |
| a batch with 8 MiB of empty partials, in zstd | 1,702 B | 160 MiB, and taken | under 2 MiB |
| PromQL nested or chained 3 million deep, three in a row | 6 to 15 MB | 4 GiB resident, no reply in 4 s | 400 within 0.6 s |

- **OTLP** is counted before it is unmarshalled: 600,000 messages, 100 deep. The count follows the schema, since without it a string and a
  message look alike, and a message that only the real parser could read would escape the count.
- **Histograms** are limited to 1 MiB each and 4 million buckets and spans in a push.
- **A batch's block** may inflate 256 times at most; the encoder stores what shrinks more as it is. This one mattered most: queues count
  encoded bytes, and every server decodes a logged batch again at each replay.
- **PromQL** may have 500 operators, parentheses and ranges, counted by the lexer. Parsing and planning precede the exact budget, and are worse than
  linear: `up+up+...` took 0.04 s with 250 terms, 0.18 s with 500, and over 4 s with 2,000. It is now 600, [for the sake of Kubernetes's rules](import.md#real-rule-trees).
- **Lookups** of series and labels take a turn in the exact budget, at an assumed 30 samples a series, and list 500,000 items at most. The turn is
  given back before the reply is written, or a slow reader could hold it.

The worst that is left is 336 MiB allocated for one push (4 million empty samples), and a gateway decodes up to 8 at once. A server
reads bodies of up to 64 MiB, and nothing limits how many it holds at once. Both were bounded later: see [fairness.md](fairness.md).

## Four suspicions from a later review

| suspicion | outcome |
| --- | --- |
| The samples that are held for a replica have no bound in bytes, and ever new replicas cost by their square. | Confirmed, and fixed [for a push](../../bugs/fixed/ingest/pushes-that-cost-by-the-square.md) and [for a host's ports](../../bugs/fixed/queries/one-host-multiplied-what-is-kept.md). |
| Idle uploads at a gateway pause the detection of absence. | Confirmed, and [fixed](../../bugs/fixed/ingest/one-sender-pauses-absence.md). |
| The chart opens a collector's status port to the whole cluster. | Confirmed, and [fixed](../../bugs/fixed/operating/open-status-port.md). |
| Without TLS, a hello in a peer's name displaces that peer. | True by reading, [as designed](../replication/raft.md), and no bug. Such a server listens only on loopback or with `--open`, and whoever reaches it is its admin anyway. With TLS it takes a member's certificate. |
