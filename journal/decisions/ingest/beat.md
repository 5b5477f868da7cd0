# One beat for a server's shards

> Replaced in part by [quick-acks](quick-acks.md). A server's shards append to the log together.

Taking samples cost a server more in syscalls and wake-ups than in work, since each of its eight shards appended to the log on a timer of its own. They now append at the same
moments, and a busy gateway sends a little less often than that. The servers' CPU for ingest fell by 23%, and the median acknowledgement from 35 ms to 24.

The two builds ran side by side, once, with 5,000 hosts through one gateway and no queries. The machine was crowded, so the p99s say only that neither is worse.

| over 45 s | each shard every 25 ms; the gateway every 10 | one beat of 20 ms; the gateway every 10 to 24 |
| --- | --- | --- |
| three servers, CPU seconds | 42.5 | 32.6 |
| the gateway | 15.1 | 14.0 |
| acknowledgement, median and p99, ms | 35; 102 | 24; 96 |

We expected to pay for it in latency. But a batch used to wait at the gateway and again for its shard's timer. A gateway's request now finds the last beat over, and starts the next. With several gateways on one
server a batch can still wait twice, up to 44 ms. That was not measured. A gateway with few senders keeps its 10 ms.

**The gateway hardly gained.** Passing over labels in one loop took a known host's push from 44 µs to 28, but that was a quarter of its 300 µs. The rest is Go's HTTP server, the kernel, and
waking a thread for each of 833 requests a second. Reading a new list of series without copying its strings saved a sixth of that rarer case, and needed `unsafe` and a promise that Prometheus's labels do not make. We dropped it.
