# Keeping connections when acks are slow

> Current. A request that has lost a race lingers until its reply, where we had meant to use HTTP/2.

## The problem

Profiles of servers that 40,000 collectors had overloaded were full of TLS handshakes. A collector whose ack is slow asks a second server, and probes the first.
Whichever loses is called off, and over HTTP/1.1 that closes its connection. So a cluster that was slow got a handshake with most batches, which made it slower.

## Options

Thirty real uplinks sent a batch every 5 s to three stand-ins, whose acks took a random time up to twice a mean. The counts are of 360 batches, in the minute after the first 30 s. One run each.

| | new connections, with a mean of 50 ms | of 1 s | of 3 s | open at the end, at 3 s |
| --- | --- | --- | --- | --- |
| as it was | 0 | 6 | **234** | 70 |
| HTTP/2 | 0 | 5 | 4 | 89 |
| **the loser lingers, and its reply is thrown away** | 0 | 3 | 34 | 126 |

None of the last row's connections was closed: its 34 are the pool growing to what is under way at once.

A bare `net/http` server with TLS then took 1.5 KB from each of 1,000 connections every half second. These ran in turn, on a busy machine.

| | µs of the server's processor for a request | KB for a connection |
| --- | --- | --- |
| HTTP/1.1 | 279; 286; 287 | 29 |
| HTTP/2 | 379; 388; 246 | 45 |

The other load ended during the last run. So HTTP/2 would cost about a third more for every batch of a calm day, and as much memory on a bad one. It also has costs that we did not measure:

- A port's [bounds on connections and heads](../access/ports.md) assume one request at a time, and every TLS client would begin to use it.
- Without TLS, a collector would have to find out whether a server speaks it.
- A dead connection takes all of a collector's requests with it, until a ping shows that.

TLS resumption was tried too. A handshake fell only from 336 to 257 µs.

## What was built

`Uplink.fetch` returns to its caller as before. The request goes on for up to 10 s, and 64 may do so at once. One that has used up its whole deadline is broken off, as its connection is most likely dead.
We first took it that a server goes on with a broken request's batches. It withdraws those that still wait for its log. For one host's batch that saves a twentieth of a handshake, by estimate, and for a gateway's megabyte far more. So a request of over 32 KB is still broken off.
Nothing changed on the servers or on the wire. The last release's collectors send as before, and keep their habit until they are upgraded.
