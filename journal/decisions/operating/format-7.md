# Format 7

> Current. Why 0.5 takes one restart of all servers.

## The problem
Many fixes of 0.5 change how a record is applied. Replicas that apply one record differently stay different. A review upgraded three servers in turn to one such fix: they then answered 2, 1 and 1, and called themselves settled.

## The options
| option | why not |
| --- | --- |
| Roll within format 6 | Replicas differ, as above. |
| Restart all within format 6 | Each replays from its own checkpoint, so they differ as well. Not run. |
| A switch in the log | Every old rule would stay beside its fix. Not built. |
| Only raise the number | After a kill, all servers skipped their records of format 6. Forty acknowledged samples became a clean, empty answer. |

## The choice
Raise the format, and use the conversion that 0.4 brought: one replica's copy of each shard becomes everybody's. Records of format 6 are still read, and an unknown version stops the replica. Collectors of formats 4 to 6 get verdicts in their own format.

It costs one restart of all servers, during which nothing is answered or acknowledged.

An independent test killed four clusters of formats 4 to 6 before the upgrade, and two of them again during it. They had pairs, old collectors, archives and firing alerts. No sample was lost or doubled, and no notification was false.
