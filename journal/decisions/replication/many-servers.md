# What many servers say to each other

> Current. The messages of 8 to 48 servers, counted; smaller heartbeats, a hub that is not abandoned, and why a triple keeps several shards.

## Counting

Twelve servers took twice the cores of three, and 48 were not ready in two minutes. Profiles showed only system calls and waking up. So a throwaway build counted every frame and request by its kind.
Both columns are `fleet.yaml` through a gateway, on four saturated cores, once. The second already has the smaller heartbeats and the rarer records of alerts.

| a second, in the whole cluster | 8 servers, 16 shards, 500 queries | 24 servers, 8 shards, 160 queries |
| --- | --- | --- |
| packets | 22,500 | 46,400 |
| writes to the log's connections | 8,900 | 20,800 |
| heartbeats out of turn, for [echoes](witnesses.md) | 3,400 | **13,400** |
| routine heartbeats, each with a report and an inventory | 280 | 2,740 |
| Raft's messages for the shards | 6,900 | 3,000 |
| ticks that are proposed to another server | 111 | 185 |
| writes of mirrors' feeds | 890 | 1,930 |
| reports of progress | 800 | 4,040 |
| requests for summaries | 630 | 560 |
| fetches of the alerts' records | 120 | 490 |

We had expected the ticks and the routine heartbeats to matter most. It was the echoes, at 83 messages a query.

The bytes are another matter. Scaled to the whole fleet, the first column has about 35 MB/s of samples and their copies, and 8 of summaries.
The whole fleet's eight servers sent 230 MB/s. By elimination, most of that is answers on their way to the gateways. We did not count it there.

## Echoes

**A busy cluster left its hub.** A server whose hub took over 50 ms asked a majority for itself, and after another 50 ms asked everybody. So a cluster that was short of cores did the most work that it could.
A question now waits three times as long as answers have lately taken, from 50 to 400 ms. The hub rests twice as long between rounds, up to 16 ms, and heartbeats that arrive together are reviewed once.

| 24 servers, one run each | heartbeats out of turn | writes | packets | cores, of 4 |
| --- | --- | --- | --- | --- |
| before | 13,400 | 20,800 | 46,400 | 3.66, while profiled |
| after | 4,200 | 13,500 | 35,300 | 3.38 |

**A heartbeat had an echo for every server,** because its lack was the proof that contact was broken. The hub relayed whole heartbeats, so a round's bytes grew with the cube of the servers: 2.8 MB for 48, by estimate.
Now a heartbeat is written for its receiver, and names the servers that its sender has lost. It has an echo only for the receiver, and for a hub's clients. A relayed question is only a name and a time.
Leaving out an echo gives no lease, and leaving out a name revokes none, so neither can be unsafe. A heartbeat took 400 bytes on average among 8 servers, and now takes 100 to 150 among 24.

We seeded three bugs in that. The test of revocations caught two. It missed a witness that echoes a relayed question without prolonging the contact, which now has a test of its own.

A small council of witnesses would end the hub's work too. We did not build it: a lost zone could take most of the council, and every query would then need a barrier.

## The rest

None of these was measured by itself, but for the count of records.

- **Alerts' records.** Each server wrote up to 20 a second, and all read all. The cluster now writes about 60, up to 30 servers, and 24 wrote 40. A page is later by 17 ms for each server at most.
- **Late acks.** Each late record went to each mirror at once, and each report woke every ack that waited. Such writes now keep 5 ms apart for each mirror, up to 50, on a beat that all shards share.
  An ack sleeps until it hears from the one server whose lease ends last. It still has to wait for the slowest of all.
- **Calls of rules and of the prefetcher** wait 5 ms for each other, in a line of their own. The prototype took twelve servers from 1.51 times the cores of three to 1.35.

## Together

These ran on a machine of 32 cores that did nothing else, once each. All checked answers were right. The 48 had half of it each, side by side, with an eighth of the fleet and 16 shards.

| | ready after its history | cores; GiB | dashboard p50; worst minute |
| --- | --- | --- | --- |
| 48 servers, before | not when it was stopped, after over 90 s | | |
| 48 servers, after | 43 s | 12.6; 15.9 | 286 ms; **966 ms** |
| the whole fleet on 12 servers, with 8 shards | under 67 s | 19.9, while senders caught up | stopped before its report and its checks |

So 48 servers start in time, and miss the worst minute of 100 ms by far on 16 cores. The run of three servers beside the twelve was cut off, so their ratio is unknown.

## One shard for each three servers lost

That took twelve calm servers from 3.26 cores to 1.88. But one goroutine applies a shard. Three servers played `bad-day.yaml` with 10,000 hosts, on ten cores for each row, side by side, once.

| shards | hosts in each | loading the history, beyond the quickest | cores | ack p99, ms | page p99, s | watermark p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | 26 s | 5.65 | 652 | 37.0 | 31.0 |
| 2 | 5,000 | 4 s | 5.55 | 295 | 26.8 | 23.8 |
| 8 | 1,250 | | 6.03 | 371 | 14.9 | 23.1 |

All three failed dashboards in the rush, about alike. Only eight shards paged within 15 s, for 8% more cores. So the default stays, and the manual counts shards by hosts as well as by servers.
Its 2,500 hosts a shard lie between two rows, and are what the whole fleet's runs have had.

Servers in multiples of three have disjoint sets of owners, which share their messages. With an eighth of the fleet, 9 servers with 6 shards sent 17,200 packets a second on 2.8 cores, and 8 with 16 sent 19,000 on 3.1.

## What still grows with the square

- **Routine heartbeats, reports and inventories** are one write for each pair of servers, five times a second: 11,300 for 48. Revoking a lease, believing a disk and ending a silent connection each rest on hearing a peer itself.
- **Ticks and feeds** are one for each server and shard, as mirrors are. One record could carry all of a shard's mirrors' ticks. That would save Raft's rounds and no messages, and ticks were 1% of the writes.
- **Probes** bring each peer's clock, whose reading lasts 3 s.
