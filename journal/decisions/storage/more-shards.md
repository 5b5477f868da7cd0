# A backup restores into more shards

> Current. Restoring a backup into more shards.

The number of shards was fixed at a cluster's first start, and the default of 8 suits four servers. A backup now restores into any multiple of its shards.

A producer's shard is its hash modulo their number. So with a multiple, each new shard has a part of exactly one old shard. It installs that one's checkpoint, drops the other producers from the roster and the raw store, and goes on from the same position.
Everything that a checkpoint says by position or of a whole shard, such as outages and losses, stays true of each part.

| option | why not |
| --- | --- |
| any number of shards | A new shard would merge several checkpoints, whose positions cannot be compared |
| reading the samples out and pushing them in | It loses what was missing and when, collectors' sequence numbers and the senders' lanes. Old outages would become clean answers |
| a command that writes a divided backup | One more step, and a second copy of all the data |
| hiding the other producers, and leaving them to compaction | The disk would first need as many times the data as the factor |

A server divides one shard at a time, in a folder that is swept at each start. So it needs room for one old shard more, and a crash cannot leave a whole old shard as a new one, which would count its producers twice.
Each part reads its whole piece of the backup. The time that this takes for a large shard was not measured.

With [a final backup](final-backups.md), the restore names no loss.

The stand-in for producers that were refused for lack of room stands for nobody knows whom, so every part keeps it.

## Splitting a live shard

This is not built. The same division could be a record in the old shard's log, at which each replica makes both checkpoints, and the new log begins at that position on the same owners.
What stands in the way is that the number of shards is a constant everywhere: the log numbers its streams, a cut has one position for each shard, and servers refuse peers that count differently.
