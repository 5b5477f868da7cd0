# A gateway's reads go by our pool again, and replies leave in full packets

> Current. What a read that is passed on costs when thousands are under way, and the three changes that cut it by a fifth.

## The problem

In a backlog at full size, two gateways of 4 cores had 1.4 idle between them. Reads took over half of their CPU, and the network 2.4 cores more.
`http.Transport`'s two goroutines for each connection were 19% of the profile, with 4,000 connections open. Buffers for replies were 217 MB of a heap of 630:
each waiting read held one, and each had grown to the largest reply that it had ever carried. `net/http` sends any reply of over 4 KiB as at least two packets, from the server and again from the gateway.

Our own pool had been [removed](../ingest/two-libraries.md) for saving 15 µs, to come back "should a gateway's CPU become the limit". That was measured with one read at a time, in warm caches.

## Measured

`BenchmarkRush` in `proxy` has 2,000 reads under way. Its figures include a bare client and server, which take about 40 µs by its profile. The runs were alternate, on three cores of a busy machine, and are noisy.

| | µs of CPU for a read | KB allocated | packets |
| --- | --- | --- | --- |
| before | 268, 249, 229, 239, 222, 259, 227 | 16.3 | 8.8 |
| the pool by itself | 201, 247, 252 | 14.4 | 8.9 |
| the pool, and a corked socket | 202, 196, 210 | 14.4 | 7.9 |
| the cork, and a buffer only once the reply begins, without the pool | 202, 268, 228 | 12.0 | 7.9 |
| **all three** | 196, 194, 207, 188, 194, 238 | 9.5 | 7.9 |

So only the sum stands clear of the noise: 239 against 195 µs, by the medians. We expected more of the pool.
The cork costs two system calls and, unlike [gathering](read-proxy.md#the-pool-after-all), no copy. On loopback it saves no CPU that we could measure. A server's replies have it too, which the benchmark does not show.

**What it costs.** 250 lines in which a slip would give one client another's answer. Their rule and their tests are as before: a connection is used again only if its reply was read to the end and nobody cancelled it.

**What is left** is system calls, which are 38% of the benchmark, and `net/http`'s server. A factor would take one connection to each server that carries many reads in a write. That is a new protocol, and was not built.
