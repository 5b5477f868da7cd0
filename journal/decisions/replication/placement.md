# Producers are placed by hash

> Current. Producers in shards by hash, or by depot.

Hashing spreads a depot's hosts over every shard, so each query about a depot has to merge them all.
We built placement by depot too, and kept the hash.
By depot a query took a quarter less CPU, but when a depot came back from an outage the 99th percentile of acknowledgements was 490 ms and not 100.

## The problem

A hash spreads a depot's hosts over every shard. So a depot's slice has a cell in each, and a query merges them all and asks
[other servers](mirrors.md) for some. With a depot in one shard there would be one cell and at most one holder to ask, but shards would be uneven.

## The other side

Commit `8e7ab84`, reverted by the next, has `--place-by depot`.

**A shard cannot simply be the hash of the label**, because a host's label can change. The host would then lie in two shards. Parts are
evaluated over all of one producer's series, so `max(sum by (instance) (x))` would see two half hosts, and the old half would be named
as absent for a day. So the first server to see a producer *claims* a shard for it in the control stream, and the first claim stands for ever.

**A host whose label changes therefore stays where it is.** Its answers stay right, which a test checks across a crash of every process.
But its new depot now has cells in two shards, and a fleet that is often relabelled drifts back to the cost of hashing, while keeping the imbalance.

## Measured

The judge's `fleet.yaml` at one eighth (50 depots), six servers, 12 shards, 15 minutes of history and 60 s at each load. Both sides are `2663209`
with that change, and ran in turn. No checked answer was wrong. Each cell lists two runs. The machine was shared: its load average was 86 to 130 in the
first pair and 40 to 59 in the second, so CPU compares only within a pair, and tails are given for the second alone.

| | hash | depot |
| --- | --- | --- |
| hosts in a shard, least and most | 384, 461 | 0, 727 |
| cores at 667 queries/s | 3.84, 4.54 | 3.80, 4.24 |
| cores at 5,340 | 6.51, 8.14 | 5.77, 7.01 |
| CPU for each added query, ms | 0.57, 0.77 | 0.42, 0.59 |
| peak memory of all processes at 667, MiB | 4,894, 4,946 | 4,546, 4,551 |
| the same at 5,340 | 6,846, 6,344 | 5,844, 5,885 |
| dashboard p99 at 667 / at 5,340, ms | 14 / 68 | 22 / 65 |
| loading the history, s | 32, 25 | 38, 38 |

The workload's cut-off depot comes back after the measured minute. So one more pair, at 667 queries/s and a load average of about 25, cut off
`depot-0` for 50 s and had it backfill within the minute:

| | hash | depot |
| --- | --- | --- |
| push ack p99 / worst, ms | 100 / 139 | 490 / 540 |
| dashboard p99, ms | 19 | 22 |
| cores | 4.42 | 4.65 |
| peak memory, MiB | 5,094 | 4,680 |
| loading the history, s | 19 | 20 |

## Why the hash stays

This one is close. Placing by depot took a quarter off the CPU of each added query, and 7 to 15% off memory. At the yardstick's own load its
CPU was between 7% less and 5% more, and it did nothing for the dashboard p99, which comes first. Against it:

- **A backfill lands on one shard**, and one goroutine applies a shard's log. Acks took five times as long, and twice the goal of 250 ms. Dashboards did not notice.
- **The fullest shard has 1.7 times the mean, and one is empty.** That should ease with the full fleet's 400 depots, but more shards can never divide one depot.
- **It helps one label.** A service's hosts are in every depot.
- **It adds state.** A new producer's first ack waits for the control stream, and the list of places only grows.
- **As built it places only pushers.** A host's collector opens its epoch before it sends any labels, and so is placed by its name.

It cannot be a default in any case, since we do not know a fleet's labels. It would be worth offering to a cluster whose cores go mostly to queries by one label.
