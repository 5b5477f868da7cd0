# A new fleet's first calls

> Current. A new collector asks one of many seeds which cluster it is of, and not all.

## The problem

40,000 real collectors [did not load their history](../../runs/scale-out.md), on nine servers or on fifteen. Every port was full, and a collector held 4.7 connections, spread evenly over all servers.
We first blamed the limit on open files, and then collectors that stray from their shard's owners.

But a collector that has no cluster yet [calls the roll](../../bugs/fixed/ingest/seeds-of-two-clusters.md) of all its seeds, and keeps each connection until it has been idle for 90 s. With every server as a seed, **each server gets a handshake and a connection from every host.**
More servers then make it worse. The collector also asked any server at all for its plan, which passed the question on. We found this by reading, and not in the run's records.

## Options

| option | verdict |
| --- | --- |
| Close the roll call's connections | Not built. The handshakes stay, 600,000 for fifteen servers. |
| Ask three seeds, at random | Not built. All three may be of the wrong cluster, which would take samples that the right one lacks. |
| Tell users to give three seeds | A list of all servers is what anybody would write. |
| **Ask one, and the rest unless it is serving and has them all as members** | Kept, for more than three seeds. A silent seed costs a second, after which the next is asked. |
| Ask the time of three servers first, and of all only later | Built, and dropped: a collector whose clock is off took 3.5 s to be corrected, where its test allows 2. So one whose first reply takes over 2 s may still ask everybody. |

The plan is now asked of the producer's own shard.

One thing changes. If a working cluster has all the seeds as members, and another has got one of those addresses, a new collector now joins the first, where it had sent nothing. The other is refused as before.

## What it gained

`tools/scale hosts` started 123 collectors with six seeds on one machine, twice with each build. After 30 s they held 717 and 728 connections before, and 220 and 216 after.
