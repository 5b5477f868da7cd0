# Snappy and the gateway's connections go back to libraries

> Current. What our own decoder and our own HTTP pool saved, and why we gave that up. The pool has since come back.

**The problem.** A gateway had [its own snappy decoder](gateway.md) and [its own pool of HTTP connections](../queries/read-proxy.md#the-pool-after-all), 385 lines together.
One parsed strangers' bytes with overlapping copies. In the other, a slip would give one client the rest of another's answer. A review of the design put their gain at 0.16 cores for the whole fleet, which takes about 11.

**Measured** in three alternate runs, on four cores of a busy machine.

| | ours | the library |
| --- | --- | --- |
| `BenchmarkFleet/16_queues` in `receive`, ns of CPU for a sample | 330, 351, 354 | 408, 403, 405 |
| `BenchmarkPass` in `proxy`, µs of CPU for a read, with the server's side | 89, 86, 84 | 100, 101, 103 |
| the same, µs until the reply | 86, 79, 81 | 95, 93, 97 |
| the same, allocations | 66 | 92 |

So a gateway takes 15 to 24% more CPU for remote write, before its sockets, and 11 to 19 µs more for a read.
Snappy's 51 to 78 ns are more than the 35 that we expected from the old figures, and the pool's cost is about half of the 30 µs that we expected.
Scaling the review's figures by those gives about 0.15 cores for the fleet. That is an estimate: no fleet was run.

**Chosen:** the libraries, for less code that must be right. Each change is one commit, should a gateway's CPU become the limit. It did, and [the pool is back](../queries/a-gateway-in-a-rush.md).

**What stays.** A block's stated size is checked before any memory is taken, and the caller's buffer is used again. It no longer needs room for a copy of the block.
A server gets at most 1,024 connections for reads, and replies still claim their room as they arrive. Probes have connections of their own. A change still gets a new connection, and credentials still refuse clear text.
The pool's tests, of abandoned replies and of connections that close while idle, now run against `http.Transport` with our settings.
