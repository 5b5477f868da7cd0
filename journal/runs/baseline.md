# Baseline

> The first version that ran end to end.

Later work needed something to be measured against.
We took the first version that ran end to end, and ran an eighth of the fleet on it with three servers.
It took 7.05 cores and 20 GiB, and a whole dashboard took 26 ms at the 99th percentile.

*Since this was written, the TSDB has given way to [a raw store of our own](../decisions/storage/raw-store.md); a shard lives on three servers, and the others have [mirrors](../decisions/replication/mirrors.md) of it.*

Commit `86b719d`, tagged `baseline`: the first version that ran end to end. Later versions are measured against it.

The judge's `fleet.yaml --scale 0.125 --declare` against `vouch up --nodes 3`: 5,000 hosts, 187,500 samples/s,
667 queries/s, an hour of history. One run, on a 32-core machine that other work kept at a load average of 40 to 165,
so the times are pessimistic. [performance.md](../../docs/performance.md) has the same commit on a quiet one.

| | |
| --- | --- |
| cores, all processes | 7.05 |
| peak RSS, all processes | 20.0 GiB |
| whole dashboard, p50 / p99 | 2.5 / 26 ms |
| push ack, p50 / p99 | 37 / 324 ms |
| watermark age, p50 / p99 | 0.6 / 20 s |
| recurring answers from summaries | 99.9% |
| refusals | 164 of 80,114, all `incomplete`, in a run that cuts off a depot |
| history loaded in | 166 s, 22 times the live rate |
| plan active and backfilled in | 37 s |
| checked answers | 400 of 400 right; no sample lost or doubled |

## The largest scale that it held

`--scale 0.25`, the same commit, one run of 60 s on an otherwise quiet machine: 10,000 hosts, 375,000 samples/s and 1,336 queries/s took
12.5 cores and 40.9 GiB. A dashboard took 2.5 / 53 ms at p50 / p99, and an ack 720 ms at p99. 99.95% of recurring answers came from summaries,
100 of 100 checked were right, and no sample was lost or doubled. Twice that was not tried: three copies of its hour would not fit the disk.

## Where it went

A server's 2.0 cores, at one eighth of the fleet: 52% reading each producer's last minutes back out of the TSDB at every step, 9% the
log, 8% appending, 7% garbage collection, 7% evaluating, 4% answering queries.
