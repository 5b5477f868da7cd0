# A server that lags gives a promise

> Current. A late push no longer waits until every server has published it. A server that is behind promises to, and its own queries wait.

## The problem

A sender's queue has one push in flight, with under a second of samples, so a backlog drains at the speed of its acks. This is one late push's way, on eight servers with 16 shards.

| hop | waits for | before | now |
| --- | --- | --- | --- |
| the gateway divides it among eight routes | each route's spacing | 24 ms and 2 for each request in flight, or 42 if it was not known as a backlog | 4 and 2 |
| each server lines its batches up | the group commit, and the last append | up to 20 ms | the same |
| Raft | a sync on two of three | | |
| the server applies and publishes the record | its follower | 16 goroutines | the same |
| the two other replicas do so | theirs | 32 more | **25 ms at most, and a round trip** |
| an owner feeds each of five mirrors | the feeds' beat | up to 25 ms | |
| each mirror applies that | its readers' lock | 80 more goroutines | |
| all report | other messages | 2 ms | |

A push takes as long as the slowest of them all. In [the whole fleet's drain](../../runs/where-the-bad-days-time-goes.md), a third of the waiting submissions waited for the other servers.
On `platform.yaml`, with 15 servers and 30 shards, that was 63%. It saved half of what it was sent with over half of its cores idle, and so stayed late.

## What we weighed

| option | |
| --- | --- |
| Do not wait where every answer names the host anyway | **Wrong.** A certificate gives a named host's newest sample, and a group that may lack it shows its samples. So does every panel on `up`, and every query with `min_coverage=0` |
| A barrier for the queries that name a host | In a drain that is nearly all of them, and [barriers](leases.md) made the p99 of dashboards seven times as long |
| Tell a majority, whose echoes each query awaits anyway | It would spare the wait for a dead server too. But every echo would carry every shard's position, and every query would wait for all that is in flight |
| **Ask only the servers that lag, and only for their word** | Chosen |

## How it works

If a verdict still waits 25 ms after its record was published, its server asks each holder that has not reported. That one notes the position and the time, and replies with an ordinary report.
A read then takes a shard as current only once it has all that was promised before the read was asked for. It waits for that as it does for a lease, for up to 3 s, and is then refused.

- **The promise is noted before the reply,** and the ack follows the reply. So every later query meets it.
- **It outlives a restart,** as a report does. The position is committed, and the next lease needs a tick that lies beyond it.
- **Later promises are nothing to a read.** Thousands of rules share one time of asking, so they wait once, and a steady backlog starves no query.
- **A lost message costs time.** The report still comes, or the lease runs out. A dead or frozen server costs what it did: under 2 s, once.

So the cost of a server's lag falls on its own queries, which a gateway can send elsewhere. Before, a replica whose follower was stuck held up every late ack for 6 s, and answered meanwhile.

**The first run at full size showed a lag that was not the server's own.** Two machines lost half of their cores to their hosts, and a healthy server had 395 queries waiting for a promise, with its own appliers idle.
We take it that a slow owner fed one of its mirrors, as a feed was left only after 1.5 s without a tick. A mirror that has owed a position for 150 ms now turns to the owner that asks for it, at most once a second.

## Which pushes count as a backlog

A gateway judged that by how late the push's first host usually is. With many hosts in a push, that host is a matter of chance, and history never counted. Any push of several hosts that is over 6 s old now does.
