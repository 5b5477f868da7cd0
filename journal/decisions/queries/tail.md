# The slowest dashboards

> Current. The slowest dashboards.

The 99th percentile of a dashboard was 12 to 17 ms at a median of 2, and we did not know where the rest went.
We cut the work of the slowest panels and of garbage collection, and then measured a server that only sends stored replies back.
That server's 99th percentile was 11 ms, so most of what is left is the load driver and the machine.

*Since this was written, the TSDB has given way to [a raw store of our own](../storage/raw-store.md); a shard lives on three servers, and the others have [mirrors](../replication/mirrors.md) of it.*

**Problem.** With three servers on one machine, a dashboard's p99 was 12 to 17 ms, and with one server 7 to 8, at the same median of 2.2 ms.
Three servers each answer a third of the queries, so it was not the work.

**Garbage collection in the neighbours.** Go marks with every idle core. A server's 2.3 GB take 1.8 core-seconds or more, about every 25 s, and with three
servers the machine is full for more than one request in a hundred. `vouch up` now gives each server a share of the cores, at least 12, so that
eight backfilling shards leave room for queries. With 12 each, two stages of one run gave 9.0 and 5.0 ms, against 12.4 just before without it. **The alternated runs did not bear that out.** On a quiet
machine the p99 was 16.9, 12.8 and 12.8 ms before this change and the last of [memory.md](../storage/memory.md), and 17.7, 11.6 and 15.2 after. The slowest dashboard went from 36-54 ms to
138-217. The suspects are the smaller share of cores, and the forced collection that returns free pages. They have not been told apart, and either may have to go.
The share does nothing for servers on machines of their own.

**The slowest panel.** A dashboard waits for its worst panel. Timed one by one on the largest service, range panels took under 1 ms once their points were kept,
and `topk(5, sum by (instance) (...))` 2.3 to 3 ms: it named and sorted 900 hosts to show five. Only the series that can win are now named. The first try also
dropped the losers when there was a tie for the last place, and a test showed other winners than from raw samples: Prometheus's heap settles ties by all that it has
met. Steps with such a tie are left whole. The gain was not measured on its own.

**When a server fails**, readers wait for nothing under leases (26 ms at p99 with one killed), and for the election behind barriers (1,141 ms); see
[leases.md](../replication/leases.md). A paused server holds the requests that it has accepted, so there the client's patience is the p99.

**Next.** Fewer pointers for the collector to follow. Most are the TSDB's, about ten for each series.

## After the raw store: what is left is mostly not ours

With a fifth of the heap's objects, the slowest dashboard on a quiet machine came back from 138-217 ms to 36-54, with the share of cores and the return of free pages both
still in place. So neither suspect was told apart, and neither matters now. The p99 hardly moved: 12 to 16 ms, against the peer's 15 to 17.

To find the floor, we put a server that does nothing in Vouch's place. It fetched each expression's reply from Vouch once, and from then on sent those bytes back from a map, with its
collector off. Both were under the yardstick's queries on the same machine in the same five minutes, a minute at a time:

| | dashboard p50, ms | p99 |
| --- | --- | --- |
| canned replies | 2.1, 2.1, 2.2 | 11.2, 10.7, 11.6 |
| Vouch, one server | 2.1, 2.2, 2.2, 2.4 | 9.2, 8.7, 6.6, 11.0 |

The judge used more CPU against the canned server, which it drives as a peer, so this does not put Vouch below the floor. It does say that the judge's timers (3 ms late at p99), its parsing of
replies of up to 160 kB inside the timing, and the machine are most of the figure. In that run's quietest minute Vouch's p99 was 4.1 ms. Inside the server a summary answer takes 0.18 ms of CPU, and 0.3% take over 4 ms.

**Next.** Half of the peer's p99 is under this floor, and the peer's panels have a twentieth of our points. What is ours: a collection every 10 s, which more spare heap would halve now that memory is
cheap, and the first time that an absentee makes a query work out every host's groups (a tenth of all allocation).

## Was it the size of the replies?

We had said so without a test. Giving the peer's recorded series an hour of points took its median from 3.4 ms to 5.0, and its p99 from 14 to 20-31, with one minute of 166. Cutting our panels to two minutes
took ours from 10-15 to 8-9. So it was, for the most part: like for like our p99 is 0.44 or 0.59 of the peer's, by which side is changed. That straddles the aim, on one run of each, and the yardstick's own figure stays a miss.
[performance.md](../../runs/figures-before-0.4.md#like-for-like) has the table.
