# A quiet cluster

Twelve idle servers took 2.1 cores, and 48 filled a machine of eight. Under an eighth of the fleet, the same work took 2.6 cores on three servers and 7.2 on twelve.
No protocol has changed. Routine messages now leave together, go only where they are read, and are cheap to read.

**How we measured.** `vouch up --nodes 12 --shards 24`, with four threads a server, on a 32-core machine that other work kept at a load of 20 to 70. Figures are for all processes, from `/proc`, over 10 s.
CPU time follows that load, so the builds in one table ran at the same moment.

| idle | cores | threads woken a second | writes a second |
| --- | --- | --- | --- |
| before | 1.38 | 57,800 | 12,100 |
| after | 0.57 | 19,300 | 4,500 |
